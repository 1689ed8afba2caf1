"""Other ways to bring a fleet a new version, on our links, cores and data. See journal/peers.md."""
