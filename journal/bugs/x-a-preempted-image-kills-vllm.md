# A rollout whose image was cached killed vLLM once its cache was full

**How it showed.** "Encoder cache miss", with no swap, under 13 requests and a small cache. Found by an independent test of the clients.

**Cause.** A rank gets no pixels for an image that the prefix cache covers. If vLLM then preempts the request, and the encoder's cache has lost the image, the rank dies. H35's fix had taken a load for the only way to be preempted.

**Fix.** No prompt with an image or a sound reads the prefix cache.

**Test.** `test_a_rollout_whose_image_was_cached_goes_on_across_versions` checks that none of such a prompt's tokens comes from that cache.

**Cost.** Each sample of such a prompt reads all of it. The encoder's own cache still serves. That was not measured.
