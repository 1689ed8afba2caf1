# The declared lower bounds

`pyproject.toml` allowed torch 2.6, but a publish called a function that came with 2.9 wherever a rank saw several GPUs. A review found it
by reading. CI installs only the pinned releases, so no lower bound had ever run.

Each was then tried once, in one environment: conda-forge's Python 3.11 and torch 2.6.0 for the CPU, and every dependency at its declared
lower bound. It ran the tests of the publisher, the command line and the callback, and some of the cluster's.

| What failed | Why | What was done |
|---|---|---|
| Any publish of torch tensors | torch 2.6 raises in `current_accelerator` without a GPU, and `torch.accelerator.max_memory_reserved` is from 2.9. | The code was mended. A higher bound would not stop a trainer that installs the package without its extra. |
| Any manifest | msgspec 0.19 decodes a `memoryview` with the length of the whole input. | The bound is 0.20. |
| `--help` | typer 0.15 fails beside click 8.2 or later. | The bound is 0.16. |
| Any transformers model | 5.0 and 5.4 lack `PrefixChange`, and 5.6 and 5.8 lack `scope_prefix`. 5.10 has both, but can't be imported beside torch 2.6. | The bound is 5.11. |
| Every connection, and a reader's copy of a pinned file | That Python is built against old headers, and lacks `socket.TCP_NOTSENT_LOWAT` and `os.memfd_create`. | The code has Linux's number, and calls libc. |

Some tests can't run there, because they use dtypes or architectures that came later, or FSDP2 on a CPU. One fails because transformers 5.11 itself drops the scales of
a compressed-tensors model's experts as it loads them, and warns of that. The bounds of vLLM and verl were not tried, and nothing has run on a GPU.
