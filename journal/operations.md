# Operations: what the drills measured, and what they broke

`make test-deploy ARGS="-rP tests/deploy/test_operations.py"` runs the shell blocks of
[operations.md](../docs/operations.md) in bash, on a TLS cluster from `weightrelay init`: three stores, three
members of etcd, two relays and three workers, each with its own address, file and keys. Only `ssh`,
`systemctl` and `distribute` are stand-ins, so **nothing here ran under systemd, or on separate machines**.
A trainer publishes 3 MB every 2 s (`cutoff_s = 6`), each worker is sent rollouts without a break, and every
answer is recomputed from the trainer's bits. `distribute` stops half way for two versions.

All figures are from five cores of a shared, noisy 32-core Xeon Sapphire Rapids VM.

| Drill, at f0f4f34 | Rollouts | Wrong | Refused | Failed publishes |
|---|---|---|---|---|
| Two stores replaced in turn, at new addresses; then the third killed | 389 | 0 | 0 | 0 |
| Both relays | 449 | 0 | 0 | 0 |
| Two members of etcd, the second a leader that was killed; then the third killed | 674 | 0 | 0 | 0 |
| Two members lost, the log restored at new addresses; then a rollback | 811 | 0 | 160, over 6.2 s; none in the rollback | 2, both `Fenced` |
| An upgrade from 560fef8, role by role | 731 | 0 | 36: each worker for 0.8 to 1.4 s, at its own restart | 0 |

The upgrade starts from the same release unless `UPGRADE_FROM` names another's environment, as it did here.
With the following of the file taken out, all three replacements fail.

## Members that change

**Problem.** Every node read `cluster.toml` once. A store at a new address meant restarting the trainer, and
a relay at a new address its region's 300 workers, each of which would fetch 140 GB again.

| Option | Verdict, by argument |
|---|---|
| Members in etcd | It can't say where etcd is, is lost with the log, and reaches a worker only through the relays that it names. A node would still need a current file to start. |
| Relays tell workers of their siblings | A hostile relay could then hide the honest one. |
| Names in DNS, and nothing else | Works already, where a lab can move a name. It can't add or remove a node. |
| A signal to read the file again | The publisher is a library, and has no signals of its own. |
| **Follow the file, as keys are followed** | Chosen. A node that restarts finds what the running ones go by. |

Nodes needn't agree. A publish counts two machines of one list, and with one store replaced, any two of
either list include a store that is on both. A store's tethers to etcd are kept by address, so those that stay
keep their age, and a new one vouches for nothing from before it. But the old and the new store could each
make a pair with a different third, and one pair might not see a log go back that the other had read. So the
old one is stopped first. That is as safe as a store that has lost its disk, and no safer.

By hand, with the same load:

- **Bad files**, on every machine at once: cut short, empty, missing, another cluster's, with an unknown key,
  and valid but without relays. No refusal in 1,390 rollouts, and no failed publish. Each drew one warning, but
  the missing one none, and stores and the trainer took the last, as they need no relay.
- **The old store left running, and the trainer on the old file**, through a fold. With another store then
  killed, publishing went on, and the version could be exported with the old one killed too. Then the trainer
  had one store left, and failed until it got the file. Nothing had shown that it lacked it. Hence
  `weightrelay wait`, and a checksum of the members in every node's report and the trainer's.
- **A third relay added while one had the old file.** Their orders for a piece then differ, and they can wait
  for each other in a ring. The worst version took 5.4 s for the usual 2.1, and 4 of 20 crossed twice, two of
  them after the files agreed. None was refused. An order by rendezvous hashing would mend it, but would
  itself disagree with the last release's during an upgrade. Replacing a relay in place keeps the order.
- **Without TLS, and with a bucket**, a store and both relays were replaced under a worker that had joined unlisted.

## Rolling back

`export` and then `publish` would need 140 GB of disk, and as much memory for the publisher's base. Pointing
the log at old pieces would break the one chain that retention and catching up rest on. `rollback` codes an
ordinary delta instead. For each piece it builds the good version from the keyframe, and the head from that.

`weightrelay rollback N --threads T` on 1.4 GB, after 21 versions at 3%,
with pieces forced to their full 128 MiB as at 140 GB; seed 1574242390, one run
each, in this order, with the stores on the same cores. Each hash was the trainer's.

| To version | Steps between the bits | Threads | Delta, MB | Time, s | CPU, s | Peak, MB |
|---|---|---|---|---|---|---|
| 20 | 1 | 4 | 16 | 8.1 | 14.7 | 1,276 |
| 11 | 9 | 4 | 61 | 21.2 | 15.8 | 1,338 |
| 1 | 10 | 4 | 65 | 12.5 | 15.5 | 1,325 |
| 20 | 19 | 1 | 88 | 21.5 | 14.7 | 541 |

The cost is the chain's, however far back it goes: about half an hour of one core at 140 GB, as a projection.
**That is slow for an emergency.** Workers often still hold the last version in their standby buffer, and
nothing makes use of that. A rollback that was killed, and run again with a store down, took 7 s at 3 MB.

## Restoring, with the default settings

By hand, all three members were put back on disks from two versions earlier. `status` said so, and named the
command. The procedure took 21.6 s, begun about 6 s after the loss, and each worker refused for 13.9 s.

## What broke

- **`etcdctl member remove` timed out** when the lost member had been the leader. The procedure now tries
  again, and the drill always kills a leader.
- **`wait` hung after a restore at new addresses**, for the trainer to publish by the new file, though the
  restore had just fenced it. Its word now counts only for the head.
- **`ln -sfn` on a real folder** would make a link inside it, and the upgrade would restart the old release
  without a word. Found by reading: it is now `-T`, and the installation makes a link.
- Going the other way round (trainer, workers, relays, stores), and then back to 560fef8 on the same disks,
  broke nothing: 1,735 rollouts, none wrong, and no failed publish.

## Not shown

Any of it with more than three workers, or with a model large enough that repair takes long. A worker that is
down when the file changes isn't waited for. A trainer's other ranks follow their own files, but only rank 0's
is checked.
