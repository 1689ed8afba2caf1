"""A trainer's way to get rollouts from whichever workers there are. See docs/rollouts.md."""
