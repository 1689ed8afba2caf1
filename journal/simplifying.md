# Simplifying

The whole tree was read independently, following one version from `publish` to the swap, and then one
part at a time. Formats, routes, metrics' names, the API and the commands stayed as they were, and no
test's assertion was loosened. Lines are by `wc -l`.

## The publisher, the integrations and the codec

The reading found no wrong answer, but one publish had to be followed back and forth between a
`Session`, a `Team` and a `Group`. Now `publisher/leader.py` has its steps in order, and
`publisher/session.py` only the fence and the commit, which is all that a rollback needs. What concerns
ranks alone is in `publisher/ranks/`. "Joiner", "report", "files" and "witness" each had a second meaning
here, and have lost it. The engines share one way to ask a server and one to read a load's files.

The publisher grew from 2,602 lines to 2,733, by the split modules' imports and by comments. The
longest module went from 358 lines to 228. The integrations (1,774) and the codec's Python (409) kept their size.

Left: the outbox's estimate of a span's cost, which [gained nothing on eight threads](slice.md), since
without it only ten spans fit at once and a trainer may have 32. And `Piece.span`, which in a delta is
several spans.

## Stores, and what the roles share

**Found.** `io/` was over thirty modules in no order. One held the clock, the logger, threads, retries and
locks. The client had four jobs, and the server three. The bucket's vault inherited from the disk's and
overrode all of it. The bucket had [two bugs](bugs.md#a-second-reading-of-the-bucket).

**Changed.** `io/` has seven folders, whose order `make lint` holds. Liveness, the choice of whom to ask,
access, refusals, folding and the checks of a piece each have a module, and so have a store's heads, uploads
and inventory. The two vaults stand side by side. A small record is sealed and replaced in one way, not three.

`io/` and `store/` went from 5,585 lines to 5,932, not counting the survey, which left. The growth is mostly
imports and the modules' first lines. The longest file went from 556 lines to 311. A worker loads the same
libraries at its start. The protocol and the configuration read well, and stayed.

**Left.** "Two machines" goes by `cluster.toml` alone, so a store that is listed by name and again by IP counts
twice: a cure would change the replies. That file and the keys are read on the event loop, so they must not be
on a mount that can hang. A scrub checks an item against its own checksum only, so an intact piece under the
wrong name is found when it is used, and no sooner.

## Relays and workers

The reading found no wrong answer, and [two small bugs](bugs.md#planned-stops-at-a-relay) in planned stops.

- `worker/` had three jobs in one folder. They are now `fanout/`, `building/` and `serving/`, and `make lint`
  holds their order. A stripe's wants and offers, the worker's cache and a relay's siblings have modules
  of their own.
- "Chunk", "turn", "meter" and "line" each meant two things. "Bulk", "seeded" and "roomy" now say keyframe and donor.
- At each notice from a store, a relay walked over every piece that had arrived. For 8,400 pieces, told ten at a
  time, that took 3.6 s of CPU and now takes 0.14 (one run of a loop round `Drafts._take`, on a 32-core Xeon).
- To show that behaviour had stayed, 42 schedules ran before and after (`make simulate ARGS="--seed 810000
  roles:15 service:6 crowd:9 hostile:6 peer:6"`). Every count was the same but for 16 fewer events, which
  were a wake-up that had been sent twice.
- Left: a request that is too early is still handled in three places, since each has a different thing not to
  do. `relay/drafts` at 334e68c now tells the whole of it. The rule for leaving a feeder keeps all its cases, each of
  which a failure paid for.

4,805 lines became 5,083: nothing was dead, and new modules have headers and imports.

## The commands, the monitor and the rest of the tree

Reading `status` meant going through three folders: the survey lay in `io/` and `protocol/`, though no node
uses it. It is now all in `monitor/`, and its 330-line module is three: the questions, the roster of a
region's workers, and their assembly. One field of a store's had [escaped its filter](bugs.md#a-stores-word-on-its-bucket-unfiltered).
"Span", "scale", "story", "vault" and "draft" each had a second meaning here. The verbs share their options, the
benchmarks their readers of processor time, and the Makefile its pip line.

The journal, the tests and the benchmarks had no way in, and now have an index each. The architecture's
glossary had grown to be read before it could be understood, so a word of one step is now told at that
step. `tests/test_documents.py` fails when a link, an anchor or a file's name leads nowhere.

This part went from 5,191 lines of Python to about 5,300, by imports and docstrings. Little in it was dead.

Left: `local/` is one flat folder, with a map in its docstring, and it keeps a way to adopt
processes that only the 900-worker benchmark uses. The single-file benchmarks parse their arguments in
three ways.
