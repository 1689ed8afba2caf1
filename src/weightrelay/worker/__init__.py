"""The worker builds each version while it serves the last, swaps to it, and admits rollouts."""
