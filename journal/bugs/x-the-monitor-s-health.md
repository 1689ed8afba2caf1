# The monitor answered `/healthz` and `/readyz` without credentials

**Found by** a review of the documents. D39 opens only a worker's.

**Cause.** Those routes admitted anyone on every node. Stores and relays take no connection without a certificate, but the monitor must, for browsers.

**Fix.** On the monitor they admit the same callers as `/status`.

**Test.** `test_the_monitor_answers_nobody_who_has_no_credentials`.

**Cost.** Whatever probes the monitor needs a certificate or the API key. Its manifest for Kubernetes now uses the stores' probe.
