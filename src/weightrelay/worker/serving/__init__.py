"""Admits rollouts, pins a version for each and tags it: with an engine, or without."""
