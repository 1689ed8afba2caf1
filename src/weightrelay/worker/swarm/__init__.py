"""This package exchanges pieces with a worker's peers and relays. Start reading at `supply.py`."""
