"""A node's life: starting, stopping, and the history that it keeps."""
