"""A worker's part in its region's mesh. `supply.py` is the place to start reading."""
