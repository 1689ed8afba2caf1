"""This package quantises weights to block-scaled FP8 as they are published. See docs/fp8.md."""
