"""Connects training frameworks to the publisher and to the workers' rollouts.

`callback` is for transformers' `Trainer`, and `trl`, `verl/`, `miles` and `nemo` are for those
frameworks. The last three send weights through `updates` and get rollouts through `fleet`.
`logprobs/` compares any trainer's logprobs with its workers'. Each is imported only if it is used.
"""
