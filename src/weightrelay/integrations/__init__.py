"""Trainers and inference engines. Each needs an optional extra, and is imported only if used."""
