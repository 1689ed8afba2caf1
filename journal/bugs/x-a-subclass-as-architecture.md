# The callback names a subclass that vLLM can't start (open)

**Found by** an independent test of the clients.

**How it shows.** The callback publishes a harmless subclass's name in `architectures`, and workers with vLLM stop serving.

**Not fixed.** Nothing has been tried, and there is no test yet. Left to try: name its class in transformers.
