"""The connector to verl. See docs/verl.md.

engine    the checkpoint engine, through which the actors publish
replica   the rollout replica, which stands for the whole fleet in verl's Ray cluster
check     the logprob check, in verl's driver
"""

BACKEND = "weightrelay"  # the name of both the checkpoint engine and the replica
