"""HTTP and TLS between nodes, from the keys and sockets up to hedged requests."""
