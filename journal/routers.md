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

## Reaching workers that come and go

**The problem.** Neither router reached a worker that `cluster.toml` doesn't list. Its certificate names no address, and a router checks the one that it dials. Nothing told a router of new workers, and none could reach a host behind NAT.

| Question | Chosen | Not chosen |
|---|---|---|
| TLS | A second port without it, on the same application. Its callers have no certificate, so only the API key's routes answer. | A certificate for each address needs the authority's key on every spot host. vllm-router has no option for another authority either. |
| Who lists a worker | The worker, by `POST /workers`, which both routers have. It knows first when it serves, drains or is stale. | A process that copies the relays' list is one more to run, and doesn't know a tunnel's port. The routers' own discovery works only inside one Kubernetes cluster. |
| Who removes a dead one | Any other worker, after a minute of failed health checks. | Both routers would check it for ever. |
| NAT | The worker runs OpenSSH's `ssh -R 0:...`, and lists the port that sshd picks. The same connection leads to the router's API. | A port that each host picks for itself can collide. With a script beside the worker, every reconnection needs a second program to list the new port. |
| `Workers` through sglang-router | Each request is a JSON string in one field of a completion, which both routers pass on. With `stream: true` the tokens so far get through as they are made. | Without that, a chat has no token ids, a prompt of ids gets a 422, and `/decode` a 404. The model's name carries only the bounds. |

**A worker that vanishes in the middle of a rollout.** These are the seconds until `Workers` had the whole rollout, with the stand-in, in one run each. About 4 s of each are the new worker's start and the remaining tokens.

| | At first | With heartbeats |
|---|---|---|
| No tunnel, and the host's link goes down | 50, with either router | 19 |
| The same through a tunnel | 76 | 19 |
| The worker's process is frozen | not run: only the router's timeout of 1,800 s would end it | 19, with either router |

We had expected 15 s through the tunnel, from sshd's `ClientAliveInterval 5`. sshd logged no timeout at all, probably because the router's health checks, every 2 s, restart its timer. With an interval of 1 s and a count of 15 it closed the connection after 18 s.
No setting of sshd or TCP notices a frozen process. So a worker now writes a blank line into a wrapped request's progress every 3 s, also while the request waits, and the client gives up after 15 s without one.

## GRPO through a router, behind NAT

`python -m tests.deploy.grpo_behind_nat ROUTER` trains SmolLM2-135M for 12 steps on four busy cores. Six workers run transformers, each in a namespace behind NAT with no route to it. The trainer has only the router's URL and the API key.
Each step asks `Workers` for 24 chats and OpenAI's client for one more, with the newest version as their minimum. One second into step 4, two hosts vanish, and two with new names start. The region expects six workers.

| One run each | sglang-router | vllm-router |
|---|---|---|
| Rollouts; without a tag, below their minimum, or with another hash than the published one | 300; 0 | 300; 0 |
| A step's rollouts; those of step 4 | 5.2 to 7.6 s; 21.1 s | 5.0 to 8.6 s; 24.5 s |
| Reward in the first step; in the last | 0.19; 0.50 | 0.19; 0.50 |
| Mean gap between the trainer's logprobs and the workers' | 0.024 | 0.020 |
| At the end, with no `forget` | `status` is OK, and both lists have six workers | the same |

The reward stays at 0.50, which is that of a reply with all three words that never ends. We read some replies of the second run, and the policy had learned to repeat the words. Its batches are smaller than the example's, and we tuned nothing.

In one more run, a worker with vLLM 0.32 behind the tunnel answered chats, streams and prompts of token ids through both routers, with the same tokens and their tags.

**Set up again from the manual,** with its blocks run as they are, Debian's OpenSSH 9.2, a real `useradd`, and a router from a fresh environment. That and the runs above found three things:

- The transformers engine refused every chat of OpenAI's client, since the routers add `no_stop_trim` and other fields. The gateway now drops them where they have their default values.
- With NAT and no `tunnel`, `status` said that all was well while the worker got no rollouts. A worker now reports that it is not on the list, which is a risk.
- The page didn't say that the tunnel's user has no `.ssh` folder yet.

## What an independent test found

It recomputed every token, tag and bound of the stand-in's rollouts through both routers, with and without NAT, while workers, tunnels and the router were killed, frozen or cut off. None was wrong. These things stopped or delayed rollouts, or hid that:

| What happened | Cause | Now |
|---|---|---|
| A batch with top logprobs still waited a minute after one worker froze. One without took 19 s. | Only requests with progress had heartbeats, so the others waited for the router's 1,800 s, and a decoding for 120 s. | Every wrapped request has heartbeats, and one limit on silence. |
| One worker of three had another API key, and the batch raised `BadConfig`. | `Workers` took the router for one worker that had refused twice. | A router of several workers must refuse for 30 s, with no reply and nothing else running. A key that is really wrong is reported that much later. |
| 1,024 rollouts at once never finished. | The router had a login shell's 1,024 open files, and its clients' connections held them all. | The manual's command raises the limit. |
| `status` said OK while the router was dead. | It dropped that part of the answer of each worker that it asked itself, as it asks all those of a small region. | It keeps that part. A worker that is listed but fails its health checks is still reported only once it has been removed, about 100 s later. |
| vllm-router used ten silent workers of 300 for 101 s, and sglang-router for 12 s. | vllm-router checks its workers one at a time, and waits 5 s for each. | It is a known issue. Workers could check each other, but those that can't reach each other would then remove live ones. |
