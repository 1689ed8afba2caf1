# A host's usual limits, and counters that a kernel lacks

## Open files

Under a login shell's soft limit of 1,024 open files, a worker with vLLM failed or cut 423 and 582 of 1,100 rollouts in two runs of a review. Each rollout takes two descriptors.
The worker then took its own shortage for the loss of its engine, and loaded the version again. Only the systemd units had raised the limit.

| Option | Verdict |
|---|---|
| Have `doctor` warn | It is no fix by itself, since the default fails. |
| Raise the soft limit to the hard one | Chosen, for the command and all that it starts, SGLang's launcher, and a trainer that publishes or asks for rollouts. |
| Only that | It is not enough. The kernel's own hard limit is 4,096, and `max_requests` alone would need 8,192. |
| Also divide the descriptors | Chosen. A worker admits a rollout for every four descriptors, and no node accepts a caller once about three quarters are in use. |

A node doesn't count its descriptors. The kernel gives out the lowest free number, so the number of a new connection tells how many are in use below it.
Callers beyond the share wait in the kernel's queue, which holds up peers and probes too. A reset would free them sooner, but would fail rollouts that a short wait saves.

The soft limits on threads and on locked memory are raised with it. The units lift both, since NCCL over InfiniBand locks memory. Neither has been tried with a GPU.

## gVisor

A gVisor of July 2024 answered `TCP_INFO` with zeros for the byte counts. A relay then believed that it had passed nothing on, and gave up its share of the link. Its pacer would have measured a link of no capacity.

The pump now counts what it writes and reads, and those counts stand in while the kernel's are zero. They are not used everywhere, since a written byte may still wait in a send buffer of up to 128 MiB, which would hide a slow relay for that long.
Nothing stands in for the count of retransmissions, so a store under gVisor never reports congestion. The fix was tested with those zeros on Linux, and not under gVisor itself.

`doctor` read the list of allowed congestion controls from `/proc`, which a sandbox may lack. It now asks for BBR on a socket, as a node does.
