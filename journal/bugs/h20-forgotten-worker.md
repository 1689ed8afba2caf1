# H20: a running worker that was cut off was forgotten after 15 minutes

Found by a tester of the operator's tools.

**How it showed.** An unlisted worker couldn't reach its relays. After 15 minutes `status` said OK, and the alerts cleared, though it still refused.

**Cause.** Only relays know of such a worker, and they forget one that is silent to them.

**Fix, in part.** The monitor and `wait` go on asking such a worker for as long as it answers, up to 64 in a region. One missed answer after the 15 minutes ends that.

**Since then** relays remember such a worker for good, which replaced that fix: see [silent workers](../silent-workers.md).

**Cost.** The monitor's questions to those workers go on.

**Trying to break it.** A tester only read the fix, and found nothing.
