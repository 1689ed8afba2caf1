# Two buffers, long rollouts, and 30 seconds

**Problem.** A pin on a replaced version may last 60 s. A version must be active within 30 s. With two
buffers these collide whenever versions come less than 30 s apart: the next one needs the very
buffer that is pinned.

| Option | Cost |
|---|---|
| Always honour the 60 s | One long rollout makes the worker late, and in a burst stale. |
| A third buffer | 140 GB more on each of 900 hosts. |
| **60 s, but only `drain_s` once a newer version is waiting** | Chosen. At a version every 90 s nothing changes. In a burst, rollouts longer than a step and 10 s are cut short, and are told so. |

**How a reader holds a pin.** Counters in shared memory would be quickest, but a reader killed with one
raised blocks the worker until the limit, and the freshness rule would have to run in every reader.
A pin is instead a connection to a Unix socket: the kernel closes it when the reader dies, and
admission stays in one place.

**Files, not memfd.** A memfd can never be left behind, but engines want a path. So buffers are files
in `/dev/shm`, under names that are never reused: a restarted worker can't write into memory that an
old reader still has mapped.

## Torch tensors without a copy

`torch.from_numpy` refuses BF16 and FP8 arrays, and torch has no read-only tensors. An engine that scales a weight in place as it loads must not change what others are served.

| Option | Cost |
|---|---|
| Views of the shared, read-only mapping | A write kills the program. |
| A private mapping that the process keeps | A page that was written stays a copy, and would turn up in another pin, or two versions later. Dropping all pages between pins gives up what keeping gains, and pins may overlap. |
| **A private mapping for each pin** | Chosen. Each pin pays for its page faults: one core read a new mapping at 4.0 GB/s, and a kept one at 11.9, in an earlier measurement of the mappings alone. The numpy views keep theirs. |

When the pin ends, blank memory takes the file's place, so a forgotten tensor holds no buffer. That memory is writable, or a late write would kill the program.
