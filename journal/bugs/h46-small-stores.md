# A small store took too few older pieces, or too many (H46)

Leads of an independent test of the stores.

| How it showed | Cause | Fix |
|---|---|---|
| In just the promised room, a replaced store never copied the older versions, so `wait` could not return after a second replacement. | The copy had to leave 5% free, which that room doesn't include. What it had already copied was counted twice, too. | It may instead leave only the room of the deltas that are due before that chain can be released. |
| An export filled a small store with old pieces. | A store fetched and kept whatever a reader asked for. | One that lacks room for them sends the reader to a store that has the piece, or passes it on from the bucket. |
| So did a `keep`. | All three were asked to hold it, though only two had shown the room. | The request names the room needed, and a smaller store fetches nothing. |

**Tests.** `tests/simulation/test_small_stores.py`.

**Cost.** One more field in a request to replicate.

**Left.** An independent test found that a region can't get a piece that only the bucket has, since stores announce to relays only what is on their disks (`test_a_region_exports_a_version_that_only_the_bucket_has`).
