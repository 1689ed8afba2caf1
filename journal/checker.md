# The history checker

## The problem

The cluster tests were written with the system, and check a worker's answers with the worker's own
engine. A misreading shared by both would pass. So the checker was written from the promises and
`docs/` alone, before its author had read the system's code. It has its own hash and engine
(`tests/faults/reference.py`), which agreed with the real ones at the first try.

## What is promised, and what checks it

Each name is a function in `tests/faults/promises.py`. `make test-checker` runs the broken systems.

| Promise | Check | Broken system that it catches |
|---|---|---|
| A returned publish is never lost, and its number never reused | `safe` | keeps one copy |
| Numbers are consecutive, the hash is the weights', a new publisher fences the old | `numbered` | has no fence |
| Two stores and two etcd members are enough to publish | `publishable` | needs all three stores |
| A tag names a committed version; a failed attempt is never served | `tagged` | tags with the wrong number |
| An answer is its tagged version's, bit for bit; rot is found in time | `exact` | tags with the version at the end; mixes two versions; activates one wrong bit; never scrubs |
| Forward only; a restart serves nothing older than the head was | `forward` | restarts on an older version |
| More than 3 behind, a worker admits nothing and says so | `fresh` | doesn't space its commits |
| So does one past the cutoff | `cut_off` | has no cutoff |
| Each version within 30 s, or 90 s after a return | `timely` | is 35 s late |
| No refusal or silence without cause | `available` | refuses when one behind |
| A pin is revoked neither early nor never | `pinned` | revokes pins at the swap |
| Once over each link | `once` | crosses once for each relay |
| All converge after healing | `converged` | never reaches the head |

Each must be caught by the named check with the expected words, and the same story on the unbroken
package must give no violation. The 16 broken systems and 8 controls took 114 s (32-core Xeon
Sapphire Rapids VM, shared, noisy).

## Choices

- **The trainer records the answers, not the weights.** Keeping every version costs 50 MB each.
  Replaying a seed would import the system's generator. Instead clients ask from 16 prompts, and
  the trainer writes down 32 tokens for each before it calls `publish`. Those read at most 8 MB of a
  version, so one wrong bit can slip by them. Readers that pin and hash everything close that gap.
- **Every step carries a random stamp**, so a hash names the call that sent it, and a failed
  attempt can be told from its retry. Only a rollback repeats a hash.
- **The true head is two bounds.** At least: what has been returned, or served anywhere. At most:
  what has been begun. Admissions are held to the first and refusals to the second.
- **An excuse ends when the worker shows that it has had news**: a version begun since the healing,
  or any answer more than a cutoff later. A flat 90 s would have excused most of a campaign. Its
  first answer would be too soon, since that may rest on a read from before the fault.
- **Admission is bounded by the reply's time less the tokens' pacing**, so that a long rollout
  constrains the order as tightly as a short one.
- **The first keyframe has a link stretch of its own.** A tenth of it is worth several deltas.
- **Counts are reported**, and a history with no publish, answer, export or deadline is no pass.

## Wrong guesses

- Two stories first ran for a fixed time. On a loaded machine one ended before its trainer had
  started. In the other the unspaced trainer outran the workers before the cut, so they refused, as
  they should. Both broken systems went uncaught because they had done nothing wrong. The stories
  now wait for outcomes, and the cut comes when the workers are level.
- With no fence, the old trainer could lose every race to the new one, and so never break the
  promise. It now sleeps through the new one's turn, and wakes alone.
- A deadline was counted as extended whenever a fault began within its 30 s, even after the worker
  had met it. No verdict changed, but sound runs were called vacuous.
- Looking up excuses one by one took 38 s for a made-up history of 288,000 rollouts and 300
  faults. Bisecting takes 5 s.

## What it can't see

- Fsync and the second copy, except by exporting after the harness has destroyed something.
- Lateness shorter than the gap between two rollouts to a worker, which is 0.5 s at most.
- A refusal is let pass if the worker *may* have been 4 behind, going by its last answer. These are
  counted as `refused_while_perhaps_behind`.
- Link bytes during a fault, so not that a relay's crash costs only what the region lacks. After a
  region has been out of touch, its next stretch may carry one keyframe. "A few KB/s" is taken as 5.
- Bounds on memory and disk, and the jump in numbers that `weightrelay restore` makes.

## Changes to the tests, reviewed

By someone who wrote none of them. Was the old test wrong, and is the new one as strict?

| Change | Verdict |
|---|---|
| `store_lost` waits for outcomes | Sound. The form before it was never committed, so only this one was judged |
| `burst_while_cut`, with a cutoff of 9 s for 3 | Sound. The old story could pass a broken system. `cut_while_idle` keeps the 3 s |
| `two_trainers` freezes the first | Sound. It no longer races the two, which the campaign's `two_trainers` does |
| Counting deadlines as extended; bisecting | Sound. They change a label and the speed, and no verdict |
| "mixes two versions" revokes in silence | Sound. The same check must catch it, in the same words |
| Another try for a fault that misses | Sound. The miss is reported and its history still checked. No violation is retried |
| `--minutes`; a disk is shrunk before it is filled | Sound. Only faults that were struck are counted |
| Rotten answers are judged by their end, plus 2 s | Stricter on long rollouts, but it excused one *begun* up to 2 s after the scrub was due. **Tightened**: both conditions must hold |
| `once` drew on the whole run's sent keyframes | Not a change, but it hid real breaches ([faults.md](faults.md)). **Tightened** to the bytes of the one that is due |
| "ignores a minimum version" holds one worker back | Sound. The old system could go a whole run without a wrong answer. The check and its words are the same, and one violation is still what it takes. Run again: 35 violations, and none with the lag alone |
| "keeps one copy" names its store another way | Sound. It is the same store, and is still caught |
| The fleet benchmark takes a keyframe lane's bytes off a version's | Sound. No delta goes in that lane. With relays made to ignore each other it gave 2.16, and the new `link_copies` 2.0, which nothing is taken off. But that lane's bytes now meet no limit even before they make a piece, and [the ratio is not exact](soak.md#counting-unfinished-pieces) beside them |
| Keys that could not be read are renewed by hand, and not waited for | Sound, since a keyring no longer renews itself. With a client's renewing taken out, `test_rotation.py` fails |
| `paused` is judged by its worst sleeper; a round rests even if nobody serves; one reader of memory | Sound. No limit moves |

No commit changed the campaign's cutoff, load or excuses. `damage.py` doesn't know that a store needs
a second after a break, so there it asks for more than guarantee 5 does. The campaign's figures
come from before the two tightenings.

## A broken system that was not always wrong

"Ignores a minimum version" once passed the checker, with no violation in 77 requests that named a minimum. The system
was only wrong if a worker was asked while it lagged the other, and the lag was a random fraction of a second. In twelve more
runs the checker found 1 to 12 violations, and 1 or 2 in half of them. A steady lag of 2 s gave 2 to 18, since that worker
was mostly too far behind to serve at all. Now one worker holds the last version back for 15 s: 19 to 27 in six runs, and none in
two with the lag alone.
