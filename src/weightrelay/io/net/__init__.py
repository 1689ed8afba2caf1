"""HTTP and TLS between nodes, from the socket up to the choice of whom to ask."""
