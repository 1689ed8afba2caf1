# A rendered chat with an image killed vLLM at `/generate`

**How it showed.** What `/v1/chat/completions/render` gave, sent on unchanged, killed the server and everyone's rollouts. So did a wrong `length`. Found by an independent test of the clients.

**Cause.** `/render` leaves out which of a placeholder's tokens take an embedding, and `/generate` takes `features` on trust.

**Fix.** That mask travels behind the item's hash, and is put back. The worker adds a checksum of the item, and refuses one that has changed (`vllm/features.py`).

**Test.** The end of `test_a_rollout_whose_image_was_cached_goes_on_across_versions`.

**Cost.** `features` from a vLLM with no worker before it are a 400.

**A second fix.** The checksum had no key, so a client could forge it. Any worker must take what another has rendered, and listed replicas have certificates of their own. So all workers now have `shared.key`, with a key for each generation (`test_a_client_cannot_forge_a_rendered_image`).
A cluster without keys has none, and trusts its clients anyway.

**Not taken.** Trying each item in the image encoder first doubles that work, and an item that passes alone may still fail in a batch.
