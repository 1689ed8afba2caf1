# Upgrades, checked from outside

The question was whether data and programs from earlier releases still work. These checks used none of the project's archived clusters: each release was built, and made its own data.
The new code was 9db5cb6d, and later 8cfc6b70. No version was lost, and no byte was wrong.

## Data

The model had 5.9 MB in eight tensors: BF16, F16, F32, FP8 and I64, of which one was frozen and one empty. A step changed 3% of the values, and one step changed 30%.
A separate script wrote the safetensors files, and compared each tensor's dtype, shape and SHA-256 in every export, and its SHA-256 in a pin on every worker.

The old release published 11 versions. The new one exported them, and then published three more. Each time, the workers served versions 11, 12 and 14 exactly, and `status` exited with 0 at the end.

| How it was upgraded | Releases | Exact before and after the upgrade | Exact after three more |
|---|---|---|---|
| `up` was stopped, and started again on the same folder. | All four | 1 to 11 | 1 to 14, after another restart |
| With `keyframe_every = 4`, the stores, the relays and then the workers were restarted, as the changelog says. | e7a5425, 6cb05e6 | 5 to 11 | 9 to 14 |
| The same, with version 2 held by `keep`, which the first two releases lack. | 2edaa188, cd62d906 | 2, and 5 to 11 | 2, and 9 to 14 |
| The same, with TLS and the old release's keys. | e7a5425, cd62d906 | As without TLS | As without TLS |
| The same, under `run`, from the folders of the old `init --trial`, with no `keep`. | cd62d906 | 5 to 11 | 9 to 14 |

The other numbers had been released by compaction, and `export` refused them.
Each release also made four delta files: a sparse one, a dense one, one across nine steps, and one with no change. The new `inspect` and `patch` took all 16, and the results were exact.

Buckets, an engine's state and FP8 that the publisher quantizes were not part of these upgrades.

## Programs

Every Python block in cd62d906's README and `docs/` ran against the new code, with the stand-in or with the transformers engine and a tiny Qwen2. That includes TRL, resuming, LoRA and FP8.
Fragments got the variables that they assume, and addresses, paths, workers' names, version numbers and one `max_tokens` were changed to suit a local cluster. The Slurm program ran under `torchrun`.
The shell commands of First steps, Evals and FP8 and `status`, `log`, `explain`, `rollback`, `unhold` and `forget --unreachable` worked too.
Commands that need ssh, systemd, Slurm, Kubernetes, vLLM or SGLang were not run.

A comparison of the two packages found all 28 commands, 142 arguments and options, 65 settings and 96 public Python names, with the same defaults. Only `min_version` differs, in that it is now optional.
The settings in the pages' 11 TOML blocks still parse, though an engine's own options were only looked up by name. The modules and classes that the pages name exist.

Three things need a step, and the changelog has each:

- `init` without a terminal needs `--failure-domain`. The commands of Two experiments and Kubernetes failed without it, and worked with it.
- The manifests in `deploy/kubernetes` are now a Helm chart.
- To attach beside an engine, a program needs `allow_attach`. `up --engine standin` sets that itself, so First steps works unchanged.

## Without root

The user `nobody` had a fresh clone of 9db5cb6d, an empty home and Debian 12's Python 3.11.2. `make demo` passed.

`make test ARGS='tests/cli tests/store tests/cluster -n 4'` was stopped after 447 of its 667 tests, since its five cores were shared with the checks above.
Of those, 428 passed, 6 were skipped, 5 failed as expected, and 8 had errors. The run left no summary, but `tests/cluster/test_stored_data.py` has eight tests, whose fixtures have two faults:

- They called `extractall(filter=...)`, which Python has only since 3.11.4. With `extraction_filter` in its place, the four tests of delta files pass under 3.11.2.
- The four tests of clusters take turns by a lock file in `/tmp`. If another user has run them on that machine, they can't open it. They were not run without root.
