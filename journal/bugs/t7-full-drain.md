# T7: a full drain before a slow load missed the 30 s

**How it showed.** With loads of 13 s, a version that came just after a load had begun was served after 35 s. Found by the review of the worker.

**Cause.** The requests that had waited for that load got a whole `drain_s`, though their version had been replaced long before they began.

**Fix.** The drain ends when the oldest unserved version that can still be in time needs its load to begin, going by the last load and a margin of 2 s. It never
ends sooner than `drain_s` after the replacement, nor within a second. If no drain could be short enough it is a whole one, or a slow engine would serve nobody.

**Test.** `tests/simulation/test_slow_engine.py`, since [the rule was replaced](x-slow-engine.md).

**Cost.** With an engine that needs 9 to 14 s to load, and versions that come during a load, requests that waited may be cut after as little as a second.

**Trying to break it.** With loads of 9 s and of 13 s, eight versions each came 11 to 30 s apart, beside rollouts that outlast any drain. The slowest
was served after 28.1 s, short requests always finished, and none was refused. Loads whose length varies were not tried.
