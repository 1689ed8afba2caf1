# How two releases refuse each other

**Problem.** Each change to a message left a branch for older nodes: a default for a missing field, a second tag for the members, a listing for a grant without names.
Where no branch was written, an old node failed with a decoder's error, or half understood. 0.1.0 sends no number, and can't be changed.

| Option | Why not, or what it costs |
|---|---|
| A prefix in each path | An old server would act on nothing, but its 404 reads as a lost piece, and an old client's 404 has no words of ours. |
| A field in each message | There are dozens of messages, and pieces and errors have none. |
| ALPN in the handshake | It is free for each message, but a cluster without keys has no TLS, and the old side would show only a failed handshake. |
| A header in each request and reply (chosen) | 16 bytes each way. An old server acts on a new caller's request before the caller refuses the reply. |

Only the last was built. The refusal is a 426 with the usual JSON body, which 0.1.0 takes for "not just now" and prints. It is retried, since the other side may be in the
middle of its upgrade. A route needs the number unless an API key or anyone may call it, so no new route can forget it.

A reader sends nothing to its worker, so the worker can't wait for its number. It greets first, with a line that an old reader takes for a grant that refuses.

**Tried** with 0.1.0's real code, in both directions: `status`, `log`, `wait`, `export`, `publish`, `rollback`, `restore`, `doctor`, `Publisher`, `attach`, and one store, relay and
worker of the other release in a running cluster. Each showed the message, and none of the commands fenced the running trainer. 0.1.0's `doctor` shows it only as a warning, and its `status`
calls a new store "up", as `/status` needs no number.

**Cost.** 0.1.0 to 0.2.0 is no rolling upgrade. The bytes on a slow link were not measured.
