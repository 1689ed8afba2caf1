# First use

The README was followed to the letter by someone who hadn't read the code: a new user without root, an
empty home, a fresh clone, Debian 12's Python 3.11.2, and 4 cores of a shared, busy Xeon VM. The mended
steps were then followed from another empty home, with no etcd installed. Each time is one run.

| | At first | Mended |
|---|---|---|
| `make demo`, of which installing is half | 96 s | 89 s |
| `make test`, after 30 s of installing | **13 min 14 s** | 7 min 51 s |
| `weightrelay up`, until ready | 5.5 s | 4.6 s |
| The snippets | none ran as typed | 23 s for all but the sharded one |
| `make example`, of which installing is 84 s | 7 min 12 s | |

No test failed. About 20 are skipped, most for want of root or torch, and each says why. The page,
`make dist`, `up --bucket local --tls`, and the commands for a cluster and for files worked as described.

| Stumble | Mend |
|---|---|
| `weightrelay: command not found` | The README activates `.venv`, and says how to install elsewhere. |
| `up` was silent while it started, and asked for `WEIGHTS` that a newcomer doesn't have | It says that it is starting. The README makes some with `synth`. |
| The snippets used `model`, `step`, `client`, `messages` and `generate` undefined, and torch wasn't installed | They are whole, but for the sharded one. Their test had been handing them those names, and no longer does. |
| The chat snippet couldn't be tried: `up` writes `cluster.toml` anew, with no engine | `up --engine` |
| A worker with no engine gave OpenAI's client a bare 404 | It says what to set. |
| A second `publish` took 5 s, for no reason that was shown | The README says that commits are spaced. |
| `--version` and `-h` were errors | They work. |
| `pip install 'weightrelay[vllm]'` names a package that we haven't published | `'.[vllm]'`, in the clone |
| The example never said when it cut a region off, nor that torch may take 6 GB | It does. |
| `git status` showed `lab/`, which may hold keys | It is ignored. |
| `make test` ran two tests at a time, and kept 2 to 3.3 of the 4 cores busy | One for each core, up to 8, as on two cores. The benchmarks' own tests moved to `make test-bench`, which CI runs. No test changed. |

One mend was wrong at first: `pip install .` brings no etcd, which only the second try showed.

`make test` still takes 29 minutes of processor time, so **on two cores expect 15 minutes or more**.
Not tried: `make faults`, vLLM and SGLang, systemd and Kubernetes, and another Python.
