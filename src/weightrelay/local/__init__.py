"""A cluster on one machine, for `up`, the demo, the tests and the benchmarks.

- `launcher` runs it: named by `topology`, kept in a `folder`, perhaps beside `s3`. It starts its
  processes and etcd with the same code as a real machine, from `weightrelay.machine`.
- `network` is what lies between its hosts: nothing, a proxy for each `link`, or the kernel's
  `namespaces`, which are made of `netns` and `delay_line`.
- `synth` makes weights for it, in the shape of `synth_model`.
"""
