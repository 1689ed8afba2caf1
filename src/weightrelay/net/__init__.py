"""This package carries HTTP and TLS between nodes, from keys and sockets up to hedged requests."""
