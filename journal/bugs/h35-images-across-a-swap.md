# H35: a swap killed vLLM under a rollout whose image was cached, or failed new ones

**How it showed.** vLLM died of "Encoder cache miss" when a rollout with `across_versions` went on after a load. Apart from that, about 1 in 1,000 such requests got a 503. Found by an independent test of the engines.

**Cause.** vLLM sends its ranks no pixels for an image that the prefix cache covers, and a load drops that cache. And its API server and its core each keep images, and forget them one after the other.

**Fix.** A request across versions with media doesn't read the prefix cache. A load aborts whatever other requests vLLM still has, and clears the API server's images again once the core has paused. A request that falls in between fails before its first token, and the worker sends it again, which is vLLM's own way to mend that.

**Test.** `test_a_rollout_whose_image_was_cached_goes_on_across_versions`, which also forces the miss.

**Cost.** Each such rollout reads its whole prompt, also where a group shares one.

**Not taken.** Holding new requests during a load would have to wait for those that are still fetching an image, so one slow address could delay a version.
