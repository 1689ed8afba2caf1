"""Time-to-fleet on one machine: `python -m benchmarks.fleet --profile standin`.

The harness takes no node's word. It learns what a worker serves from rollouts that it can check,
link bytes from the network, and memory, disk and CPU from the kernel.

A profile is a fleet (`profiles`), and a scenario is what happens to it (`scenarios`). Each drives a
`run`, which publishes under `load` and keeps the `registry` of who is connected. `report` makes the
figures, `summary` prints them, and `compare` sets other systems beside them.
"""
