# A request that tripped vLLM could fail the next one

**How it showed.** Each field of `/generate` and of a completion was given 22 odd values: 2,089 requests to vLLM, and 1,364 to SGLang with a choice of its fields. Neither died. But after `"structured_outputs": -1`, a sound request failed.

**Cause.** After an unhandled exception vLLM's server answers, and then closes the connection without notice. The worker had already sent the next request on it.

**Fix.** Our middleware catches the exception and gives vLLM's own answer, so the connection stays.

**Test.** `test_a_request_that_trips_it_does_not_fail_the_next`.

**Cost.** None.
