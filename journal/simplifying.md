# Simplifying

The whole tree was read independently, following one version from `publish` to
the swap and then one part in full. Formats, routes, metrics' names, the API and the commands stayed as
they were, and no test's assertion was loosened. Lines are by `wc -l`.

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

## Relays and workers

## The commands, the monitor and the rest of the tree
