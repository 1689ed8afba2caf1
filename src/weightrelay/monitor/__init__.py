"""Looks at the fleet from outside, for people and for Prometheus. No other role depends on it.

`collector` asks the nodes. `fleet`, `history` and `settling` conclude from the answers, with no
I/O: they are what `status`, `log` and `wait` print. `node` serves the same as a page and as
metrics.
"""
