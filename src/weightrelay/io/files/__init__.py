"""Safetensors and delta files, and writing that survives a crash."""
