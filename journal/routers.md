# A bound on the version, behind a router

**The problem.** A review put sglang-router 0.3.2 in front of a worker and asked for a chat of version 99 or later. It got a 200 from version 19.
The router parses a chat into its own type and writes it out again, so unknown fields go. It passes on no header of ours either.

**What the routers pass on.** We ran both from PyPI on loopback, first in front of a server that printed what it got.

| | sglang-router 0.3.2 | vllm-router 0.2.0 |
|---|---|---|
| The model's name | on every route | not on `/generate` |
| Our fields | only on `/v1/completions` | not on `/generate` |
| Our headers | never | always |
| The URL's query | never | never |

So the name carries the bounds: `policy@min=12,across`. We had expected it to survive everywhere, and vllm-router's `/generate` showed otherwise.

**A bound that is given as a field.** After the router, a chat with a minimum and one with none are the same bytes. So no worker can enforce the first and also serve the second.

| Option | Verdict |
|---|---|
| Refuse what looks rewritten and names no version | It refuses every plain chat through that router, on a guess. |
| Have `segments` always put its bounds in the name | It breaks a router that picks its backend by the model's name. |
| **Give such a request the head, from a read that is issued after it came** | Chosen. It meets any minimum that a trainer has published, which is the usual one. A wrong guess costs only time. |
| **`require_version`** | Chosen, and off by default. It needs no guess, and catches every lost bound, but refuses plain requests. |
| **Our clients check each reply's tag** | Chosen. It also covers routers that we don't know. |

**Measured** with the stand-in, a model of 16 MB and four shared cores, in one run. Each of ten chats came just after a publish, with that version as a field.

| Through | The model | Too old | Median of 50 idle chats |
|---|---|---|---|
| sglang-router | `policy@min=0`, which is served as `policy` was before | 1 of 10 | 4 ms |
| sglang-router | `policy`, which gets the head | 0 of 10 | 299 ms |
| vllm-router | `policy` | 0 of 10 | 5 ms |

We had guessed that the read would cost a round trip, which is nothing on loopback. It took 0.3 s, so a client should name its version.
Through both routers `policy@min=99` got a 503, and `policy@max=1` a 400. Through sglang-router the field for 99 still got the head, and `segments` raised `Stale`.
