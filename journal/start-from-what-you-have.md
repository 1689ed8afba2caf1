# Start from what you have

## The problem

A worker that started deleted its old buffers and fetched the model again. By projection that is 240 s at 140 GB, where 90 are promised, and in a fleet of 900
some host is always restarting. Hashing those buffers takes 2 to 6 s.

## The design

`storage/matching.py` is given the hash of each chunk at hand. It walks back from the head through the kept manifests, and gives each span the newest version
from which deltas are enough. The worker's bootstrap does the rest, as it does for spans that it has gathered itself. Pieces of a first keyframe that were decoded
before its commit are recognised in the same way. The walk ends when all has matched, when a keyframe would be cheaper, or when the spans left are under 2% and one
more version has not helped. Without that last rule, one rotten chunk would send for every manifest.

| Question | Chosen | Otherwise |
|---|---|---|
| Which buffer is hashed? | The one that a link names, which each swap renews. A wrong link costs a delta. | Both would take twice as long. Sampling needs a manifest, so hashing could not overlap the first read of the head. |
| Where is the head built? | In that buffer, in place | In the other one, a worker that has missed nothing would copy and hash everything again. |
| What of saved hashes? | None are saved. | They say nothing of what happened to the bytes since. |
| Does a stop keep the buffers? | SIGUSR1 does, and SIGTERM frees them. | If every stop kept them, a retired host would lose 280 GB until its reboot. systemd would kill a process that was left to free them later. |

The files get new names, so idle readers unmap them. A reader inside a pin lost its connection when the worker ended, which is how it learns of any revocation.

## What it gives

From `python -m benchmarks.worker` on an idle Zen 3, once each, from the start of the process until it serves, with every byte compared:

| Model | Threads | Hashing alone | The aim: 1.5 times that, and 3 s | A restart | One version behind | With nothing |
|---|---|---|---|---|---|---|
| 2.8 GB | 8 | 0.17 s | 3.3 s | 1.11 s | 1.41 s | 7.3 s |
| 20 GB | 16 | 0.69 s | 4.0 s | **2.10 s** | 6.02 s | 52 s |

A version that was missed costs [what any version does](worker-passes.md), which at 20 GB was more than the aim leaves. The worker with nothing was alone
in its region, and was fed by one relay.

## What went wrong

- Checking both buffers' headers as a file's are checked took 5.1 s with 140,000 tensors, and stalled the loop for 0.9 s. A header is only a guess here, so one quick parse serves both: 0.46 s.
- A chunk that matches nothing costs its whole span, of up to 16 MiB.

## What an independent try found

A second model tried real processes with a model of 38 MB, in 130 uneven tensors and two small files, and compared every pin with its own digest. Each figure is from one run.

| Case | Before | After | The cause |
|---|---|---|---|
| A running worker's `config.json` is replaced, as by `sed -i`, or extended | Readers got the wrong file, and the replaced one two versions later too. | Pins are revoked, and it is repaired. | Checks read the mapping, and readers open the name. |
| A small file, or the standby buffer, is cut short | The worker died. | It is repaired. | The same. The file now gets its size back first. A read that comes before the worker's next look still dies of SIGBUS. |
| A start fails on a busy port, and the next succeeds | 40.5 MB fetched | 0.01 MB | Every exit but SIGUSR1's freed the buffers. |
| A restart at version 1 in full shared memory | 37.1 MB | 0.01 MB | The small files were copied before the old ones were deleted, so the newest buffer was given up. |
| Three versions missed, in which only small adapters changed | 5.9 MB | 0.09 MB | The 2% rule counted chunks, where the cost is in spans. Both figures include a peer's deltas. |
| No version missed | 0.68 MB | 0.01 MB | Relays tell a newcomer of their last pending version, however old. A resuming worker now waits for the head before it heeds that. |

These held:

- One worker was killed or restarted 33 times in 100 s, with its buffers flipped and torn meanwhile. Trainers died around their calls of `publish`, and layouts and files changed. All 429 pins on it and its peer were exact, and none went back.
- Shared memory was filled under a first keyframe, and the worker was restarted on that buffer. It refused, with no SIGBUS, and served once there was room.
- Buffers made by the last release were taken up whole. Random bytes and another part's buffers were replaced.
- None of 32,768 flipped bits in a leftover's header raised an error.
- The simulation still catches its three mutations whose code had moved, at seeds 1, 0 and 76.

Two costs were left. A worker whose version a `restore` had dropped fetched the whole model, though its other buffer held the restored one. It now [tries that too](start-from-a-checkpoint.md).
And SIGTERM during Python's imports ends the process before it can free the old buffers.
