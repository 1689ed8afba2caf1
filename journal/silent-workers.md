# Remembering workers that fall silent

**Problem.** Relays forgot a worker after 15 minutes of silence, and at their own restart. A worker that was cut off and still running then vanished, and `status`
said OK. A relay can't tell that worker from a dead one.

| Option | Why not, or what it costs |
|---|---|
| The monitor goes on asking it (before) | A command that starts later has only the relays' word. This code is deleted. |
| A longer time | The same fault, later. |
| Remember it until a goodbye or `weightrelay forget` (chosen) | `status` fails after a machine is lost, until someone says so. Each relay has one more file, written when workers come or go. |

**What was harder than it looked.** While every row expired, no mistake lasted. Now a row that outlives its goodbye is a ghost for good, and there were three ways to make one.
A relay that was down during the goodbye comes back with the row on its disk, so a goodbye is kept until every relay has been in reach for 15 minutes. The rows of a worker's
earlier addresses would be copied back once the goodbye had gone, so they are dropped first. And two relays would copy a goodbye to and fro, so an old one is taken only for a
name that is known. A saved row counts as older than any other, which needs no wall clock. One way is left: a relay that restarts drops its goodbyes, so another that was away
meanwhile reports those workers until they are forgotten.

**Hearsay.** A lying relay's invented workers are repeated by the others. Repeating only workers that a relay has seen itself [lost true ones](bugs/l11-wait.md), and signatures would
prove nothing, as all workers share a key. So such a row is still repeated, and still counts as a risk, but is marked. The liar can go on inventing workers in its own report.

**Bounds.** A relay keeps 20,000 rows and as many copies. From 18,000 on, those that have left go at once, and at the limit the longest silent goes.

## What an independent try found

No fault. On real processes a frozen, unlisted worker stayed in `status` after both relays had crashed, and as hearsay after each had lost its disk in turn. So did one that froze
soon after a goodbye and a new start. `forget` refused a running worker, and a forgotten one was listed again when it woke.
