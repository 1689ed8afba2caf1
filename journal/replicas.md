# Hosts that swap together

**Problem.** A replica's hosts each hold a part of the model, and one rollout reads them all. A host that swapped as soon as it had
built a version, as a whole worker does, would be ahead of its neighbour for a moment at every version, and for as long as the neighbour was slow.
With two buffers it might even have overwritten the only version that they had in common.

| Option | Cost |
|---|---|
| Hosts swap by themselves, and a rollout takes the newest version that all still have. | A host pre-applies into its old buffer as soon as it is unpinned. So whenever one host is a version late there is none in common, and rollouts are refused with no fault. |
| A two-phase commit, recorded in etcd. | Two round trips over the link, 300 ms at 150 ms, and traffic on the link that grows with the fleet. |
| The first host asks every host for a pin before it admits a rollout. | A round trip for each rollout, and a record of remote pins that must survive restarts. |
| **The first host names a version, the others stage it, and it swaps once they all have.** | Chosen. One round trip within the region for each version, and none for a pin. |

## Safety does not rest on the agreement

A host can freeze between any two messages, so whatever the first host believes of the others may be out of date. A rollout therefore
pins its version by number and hash on each host, and a host that lacks it refuses. The agreement only makes those pins succeed.
That left it free to be simple: each end sends its whole state when that changes, and a new connection starts from nothing. There are
no terms, acknowledgements or logs. Two first hosts at once can only cause refusals.

## What needed care

**A rollout that is in flight at the swap.** It is admitted on the old version, and reaches the second host after that has swapped, when
the next delta may be arriving. So the first host says which replaced version it still has pins on, and the others keep it for that long.
The opposite race, a rollout that overtakes the order to swap, waits for the order.

**A trainer that is faster than the hosts.** If the first host always named the newest head, the hosts might never hold the same version. So
it keeps to the one that it has staged. But a host that has restarted may serve nothing older than the head that it read, and one that has
bootstrapped can't go back. Such a host *declines* the version, and the first host names a later one and builds it from the staged one.

**A host that is away for an hour.** If the others waited for it, they would all need a keyframe at its return. So a swap waits only for hosts
that are connected and hold some version. Admission waits for all.

**Trust.** Workers share one certificate, so the first host's word can't show that a version was committed. A host builds only a version
that it has itself read as the head, from a store's signed answer.

**Who is first.** Stages have an order, and so does the configuration. Unlisted hosts whose parts are patterns have neither. The host that holds the layout's
first tensor would change with the layout, and a flag would be one more thing to get wrong. The first build elected the lowest name: a host took
the role if no lower one answered. That made a takeover out of every loss of the first host, which gained nothing, since a replica without one of its parts can't serve.
Now the role belongs to a part, and never to a name: the pattern that sorts first counts as part 1, once the relays know of patterns for every tensor. We also weighed refusing
patterns on unlisted hosts, but then `--tensors` would have been of no use as a flag.

**Rot while a host waits.** The first build swapped on the hashes that it had noted while decoding. Now a host reads every byte before it says that a version is staged, and
again if it then waits over a second. Checking again after any wait would put two more passes on the critical path, one on the first host and then one on the others, and would
only move the moment after which a flip goes unseen until the next scrub.

**Timers.** There are two, a heartbeat of 1 s and a limit of 5 s on silence. Neither is on a swap's path, and no promise of safety depends on them.

## What it costs

`python -m benchmarks.replicas` times 30 versions of a 200 kB model from the call of `publish` to the last swap, so that the time is all
messages. It ran on loopback with TLS, on 32 cores that other work kept at a load of 25 to 38.

| Hosts | As whole workers, median and worst | As one replica |
|---|---|---|
| 3 | 64 ms, 100 ms | 70 ms, 111 ms |
| 12 | 66 ms, 92 ms | 72 ms, 116 ms |

Those are of the first build. Today 12 hosts take 79 and 144 ms as whole workers, and 86 and 121 ms as one replica (15 versions each, on a busy machine).
So agreement adds about 7 ms. In a rehearsal of `benchmarks.machines.large`, 12 hosts swapped within 3 ms of each other at the median.

A whole worker takes the same path, and is no slower for it. In a run of the same kind at a higher load, three workers took a median of 100 ms
before the change and 102 ms after it, and at worst 184 and 210 ms.

## How it was tested

`tests/protocol/test_replica.py` runs the decisions under random orders of messages, builds, commits, restarts and rot. It passed 10,000
seeds with faults and as many without. Of eight rules that were broken on purpose it caught six, and the other two got a test of their own.
`tests/cluster/test_replicas.py` kills, wipes and freezes each of three hosts at three moments of a swap, under load, and recomputes every host's
tokens from the trainer's bits. With no fault, a replica of 12 hosts took 45 versions of a 150 MB model, at least a second apart and three of them keyframes,
and refused or cut short none of 2,446 rollouts.

The fuzzer of the readers' socket found that a worker waited for ever on a reader that said nothing, once every pin began with a request. A plain
pin now needs no request, as before, and exact pins have a socket of their own.

The figures above are from the first build. The cluster's test now keeps three of its nine cases, and two tiers of the simulation (`replicas`, `stages`), `make faults ARGS=--replicas`
and the audit's `replica` cover the rest. A planted replica that mixes versions is caught by the campaign's checker and by the simulation.

One simulated schedule failed on a host that swapped to wrong bits. The simulator flips no bit while a build is due, since no worker could notice one between its check and its swap, but a
staged version is no longer due. It still flips staged buffers. A flip within the second for which a check stands now counts as one just after the swap, and any older one must have been found.

## What an independent try found

Clients asked all three hosts, and pinned stage after stage, while one host at a time was killed, stopped, wiped, frozen, restarted or damaged near a swap. The trainer never
rested, added and dropped layers, and was rolled back. Every answer was recomputed from the trainer's bits. In 52 faults, 14,070 answers and 183 pipelines, by layer and by name, listed and not,
none mixed versions, went back or was over 3 behind, and every refusal named the lost host. Only answers within 3 s of planted rot were wrong.

The mistakes that people make did find faults:

| Found | Change |
|---|---|
| Unlisted hosts whose patterns left a tensor out refused for ever, even once the trainer had dropped it. With no first host they built nothing, and went by the layout that they held. | They go by the head's manifest. Having them build each head was weighed too, but a first host that is away for long would then cost a keyframe for each version. |
| At 140,000 tensors, checking 16 patterns stopped the first host's loop for 2 to 3 s, and 48 for 6 to 9 s, at each join. Hosts leave after 5 s of silence. With a stage missing it took 0.5 to 1.1 s. | The pattern that took a tensor in another layer is tried first, and the search ends at the second name: 0.15 to 0.2 s. A layout's layers are found once: 0.14 s, and then 0.01. The machine was busy. |
| A spare is stale, so it kept `wait` from returning, and counted as a replica that refuses. | A stale host doesn't count while another serves its part. |
| Two hosts with one name and one part could both join, and their tokens would cancel. | The second is refused. |
| A file could list `1/2` beside `2/3`, and the first host would call the other not connected. | The file is refused. |

**The limit on a relay's copies.** The campaign's limit of 12 could hardly fail, as it has nine workers. A limit of 4 can't hold for any number of ways to split, since a part with one host has no peer.
So a way now counts for no more copies than it has hosts, which makes 7. `tests/simulation/test_part_copies.py` holds each part to 4 among 15 replicas, and fails if nobody forwards.

**The campaign, with all 18 kinds.** At a load of up to 170 on 24 cores, the lease of 4 s ran out 75 times, on the whole worker too. That run and the next also showed two mistakes of the harness.
While the hosts that are chosen by name are unlisted, the other one is first, but the reader still pinned the listed one first, and was once refused. It now asks which is first.
Listing them again makes them change over, which refused rollouts for 0.3 s. The manual says so, but the harness had not recorded that edit as a fault. It now does.

## Left open

- A version that adds a tensor which no part takes is swapped to, and refused. Staying on the old version would serve for three more steps,
  but would hide the mistake until then.
- Checking that the parts cover a layout runs on the event loop, for each new layout and each host that joins. At 140,000 tensors that takes up to 0.2 s.
- An unlisted host whose pattern adds nothing to the others' may be left out of a replica that is whole without it. It then says that no part holds some tensor. That no longer happens, now that hosts follow whoever has the lease (`test_a_host_whose_pattern_adds_nothing_joins_too`).
- A worker in the wrong hands can join any replica of its cluster, and so stop it. Preventing that needs a certificate for each replica.
