"""Compares a trainer's logprobs with its workers'. See docs/logprob-check.md."""
