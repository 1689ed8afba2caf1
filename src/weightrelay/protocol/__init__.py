"""This package holds the nodes' messages and decisions. It does no I/O and reads no clock."""
