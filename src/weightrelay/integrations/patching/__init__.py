"""This package lets any engine's rank take a patch in place of a full load, on any device.

- `learning` finds where each element of the checkpoint lies in the rank's memory, by loading
  `probes` through the engine's own loader. The result is a map, made of `links`.
- `staging` translates a patch through the map into reserved memory, while the engine serves. It
  follows a `plan`, and `reading` runs it on a thread while the worker's patch file grows.
- `patcher` exchanges the staged values with the weights, checks all of them, and can undo that.
  `devices` has those operations, as native loops for a CPU and in torch for other devices.
- `rank` is what an engine calls. It puts these steps in order, and has the ranks vote on each.

Any doubt raises `NeedsFullLoad`, whose message gives the reason. This package runs in an engine's
process, and imports nothing of any engine. See journal/patch-maps.md.
"""
