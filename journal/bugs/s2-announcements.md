# S2: a peer could freeze a worker or fill its memory, and a relay a store's

**How it showed.** Found by the review of security. One frame of announcements froze a worker for over 45 s. Others grew a worker by 783 MB,
and a store by 631 MB.

**Cause.** The limit on announcements was summed anew for each new series, and not checked when a known one grew. Standing requests
queued pieces with no limit.

**Fix.** A running total is checked at every announcement. A store checks the size of the queue before it makes an item for a standing request.
A relative: requests could pile up for a source that read nothing, which is now dropped after 4,096.

**Tests.** `tests/transfer/test_limits.py`.

**Cost.** A relay that is owed over 16,384 pieces by one store is disconnected, and then requests them a few at a time.

**Trying to break it.** A tester stalled a worker with 30,000 series that all had one Python hash. A source that announces two such is now dropped.
