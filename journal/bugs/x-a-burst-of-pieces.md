# A burst of pieces could take a worker past its limit on memory (K76)

**Found by** a review of the documents. No worker was seen to die of it.

**Cause.** The cache kept up to 512 MiB of pieces that were already on their way, and the advised limit leaves 200 MB.

**Fix.** Within 64 MiB of its container's limit, the cache keeps nothing beyond its usual size.

**Test.** `test_a_burst_of_pieces_stays_within_the_limit`.

**Cost.** Such a worker fetches those pieces again, inside its region. Not measured.
