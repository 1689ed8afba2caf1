# J7: a request that only seemed short is drawn again, which favours short replies

**How it showed.** A review of the journal found it. `test_a_request_that_only_seemed_short_keeps_its_first_tokens` shows that its first draw is thrown away.

**Cause.** A drain lets in a request whose `max_tokens` should take under half of the time that is left. If it is cut all the same, it runs again on the next version. Only draws that end soon escape that.

**Not fixed.** These were weighed, and none was built.

| Option | Why not |
|---|---|
| Give the client the cut reply | That has no bias, but breaks E3, which promises a short request a whole reply. |
| Let no request into a drain | That breaks E3 too. |
| Wait for it | The version's 30 s come first. |
| Go on across versions | The client has asked for one tag. |
| Give both draws the same seed | It has no bias only while both versions pick the same tokens. A seed also ties a request's prompts to each other. |

A client avoids it with `across_versions`.
