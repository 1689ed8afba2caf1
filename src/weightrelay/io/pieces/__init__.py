"""Pieces and manifests: keeping, fetching and checking them, and making bits of them."""
