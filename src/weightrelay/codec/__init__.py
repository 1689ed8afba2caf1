"""Chunks and pieces to bytes and back. No I/O. docs/format.md has every byte.

chunk      one chunk, by whichever coding is smallest
piece      a run of coded chunks, its name, and how a layout is cut into them
patch      which elements a delta changes, for a worker's buffer and for engines
envelope   the signature and checksum that end a piece or a manifest
packing    zstandard, for layouts and headers
kernel/    the loops, in C: start at chunk.c. `planes` and `isa` set it up.
"""
