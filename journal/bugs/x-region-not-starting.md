# No critical alert fired for a region that never got started

**How it showed.** Workers were restarted with an engine that couldn't load. All refused for good, and there were only warnings. Found by a tester of the operator's tools.

**Cause.** A worker that has never served stays `starting`, which `RegionStale` doesn't count.

**Fix.** `RegionNotStarting` fires once over a tenth of a region has been starting for ten minutes, while there is a version to serve.

**Test.** A case in `tests/deploy/alerts_test.yml`.

**Cost.** It is slower than `RegionStale`, since a keyframe and an engine's first load take minutes. A start that rightly takes longer than ten fires it.

**Trying to break it.** Workers that crashed again and again went from `starting` to silent and back, which reset the timers of both alerts. It now counts those that were starting
in the last three minutes, until nine tenths serve. The case has a second region for that. A region that serves between its crashes still resets it.
