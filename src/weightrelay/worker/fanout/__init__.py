"""Takes pieces from feeders, and passes them on to peers."""
