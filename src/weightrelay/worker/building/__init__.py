"""This package builds each version in the standby buffer, swaps to it, and scrubs it."""
