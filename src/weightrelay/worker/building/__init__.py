"""Builds each version in the standby buffer, swaps to it, and keeps it sound."""
