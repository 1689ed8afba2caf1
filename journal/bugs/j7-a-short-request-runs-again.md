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

**Fix.** E3 was weakened, and the client gets the cut reply. That had first been done for `Workers` alone. The gateway's loop is gone, and so is the holding back of streams. Three things followed.

- The swap used to cut such a request at twice its estimate, since it "only ran again". Now that would lose a reply before `drain_s`, against D16. So the request gets the whole drain.
  Our first idea kept the door shut meanwhile, which lets one wrong estimate stop a worker for 10 s. Instead an overdue request counts as long, and short ones come in beside it.
- A request that has no partial reply (a beam search, `/v1/responses`, `/v1/messages`) is never short. It waits for the load, which is decided before any token is drawn.
- When a cut loses a request's tokens, the 503 made OpenAI's client draw again by itself, with the same bias. It now has `X-Should-Retry: false`.
  Another status would stop routers' retries too, but programs and dashboards know a refusal by its 503.

**Cost.** A wrong estimate can make a swap wait for all of `drain_s`, as one long rollout does. On virtual time, a request for the new version then waits 11.5 s where it waited under 3.

**Left as it is.** A client still retries after an engine's or a worker's death. No header can stop that for a broken connection, and it is a fault, where a swap comes at every step. `Workers` goes on from the tokens in both cases.
