"""A cluster on one machine, for `up`, the demo, the tests and the benchmarks.

- `launcher` runs it: named by `topology`, kept in a `folder`, as `processes` that a `janitor`
  cleans up after, beside `etcd` and perhaps `s3`.
- `network` is what lies between its hosts: nothing, a proxy for each `link`, or the kernel's
  `namespaces`, which are made of `netns` and `delay_line`.
- `synth` makes weights for it, in the shape of `synth_model`.
"""
