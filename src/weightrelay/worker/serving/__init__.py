"""This package admits rollouts, and pins and tags a version for each, with or without an engine."""
