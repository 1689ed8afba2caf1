"""This package keeps the version log in etcd, and detects a log that has gone backwards."""
