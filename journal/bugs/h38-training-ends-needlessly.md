# Training ended for no good reason (H38)

`train` raised in a notebook, after a rank's pause, and with a false `Fenced`. LoRA on a pipeline was refused. Found by independent tests of a TRL user's work and of the trainers' connectors.

**Cause.** `asyncio.run` can't run within a loop. A rank counted its own pause against rank 0. A publisher's run rises after a failure, and only the last known one counted as its own. Each rank's adapter named only its own layers.

**Fix.** A batch of rollouts runs on its own thread. A timeout that comes late starts the wait anew. Changing `retry` for all its users would have lengthened every other limit. A publisher remembers its runs. The ranks join their adapters' configurations when they meet, and get one process's hash.

**Test.** `tests/engines/test_trl.py` and `tests/engines/test_uneven_ranks.py`.

**Cost.** Each rank sends rank 0 its adapter's configuration at each publish, and a pipeline takes one more round trip. Where two ranks or scales of LoRA are equally common, the configuration may name the other as the usual one, which changes the hash.
