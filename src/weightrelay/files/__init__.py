"""The files that users hand us and get back: safetensors, checkpoint folders and deltas."""
