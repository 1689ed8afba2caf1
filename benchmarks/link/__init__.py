"""Real stores and relays across links that the kernel shapes: `make bench-link`, as root."""
