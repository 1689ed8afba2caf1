"""Connects training frameworks to the publisher and to the workers' rollouts.

`callback` is for transformers' `Trainer`, `trl` and `verl` are for those frameworks, and
`logprobs/` compares any trainer's logprobs with its workers'. Each is imported only if it is used.
"""
