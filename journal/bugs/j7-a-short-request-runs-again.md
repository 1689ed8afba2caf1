# J7: a request that only seemed short is drawn again, which favours short replies

**How it showed.** A review of the journal found it. `test_a_request_that_only_seemed_short_keeps_its_first_tokens` shows that its first draw is thrown away.

**Cause.** A drain lets in a request whose `max_tokens` should take under half of the time that is left. If it is cut all the same, it runs again on the next version. Only draws that end soon escape that.

**No fix keeps the promises.** Take a model that ends at its first token half of the time, and an engine that stalls after that token until the swap is due. Nothing tells that beforehand.
E3 has every draw that ended go out at once, under the old tag. Every other draw must run again, since a short request is promised a whole reply. So all replies with the old tag have one token, where their logprobs say that half do.
No way of making the second draw changes that. One promise must go, and the first option below costs least.

| Option | Why not |
|---|---|
| Give the client the cut reply | That has no bias, but breaks E3, which promises a short request a whole reply. |
| Let no request into a drain | That breaks E3 too. |
| Wait for it | The version's 30 s come first. |
| Go on across versions | The client has asked for one tag. |
| Give both draws the same seed | It has no bias only while both versions pick the same tokens. A seed also ties a request's prompts to each other. |

**Fixed for `Workers`.** A request that asks for progress, or resumes, comes from a client that goes on from a cut reply. So it gets that reply, and its rollout is still whole (`test_a_client_that_can_go_on_gets_the_first_tokens_of_such_a_one`).

Any other client avoids it with `across_versions`, where the engine can pause.
