# Stores that share a hypervisor

**Problem.** Two virtual machines on one host have two addresses and two kernels, so their stores counted as two copies. The loss of that one host could then lose a published version.
A review found that this happens in plain use on a cloud, and that the deployment guide never mentioned it. The only remedy was one sentence under the limits: give such stores the same `machine`.

| Option | Verdict |
|---|---|
| Detect it | [A guest can't](bugs/l30-two-stores-on-one-host.md). A cloud's metadata service may name the zone, but each cloud differs, and it says nothing of a lab's own hypervisors. |
| Warn, and go on | The default would still lose data. |
| Wait for all three stores | Three guests can share a host too, and one store's failure would stop publishing. |
| Have `init` ask, and save the answers as `machine` | Our first plan, and wrong. Stores that each have a `machine` are believed to be apart even under one kernel, so every new cluster would have lost the checks for a shared kernel and a shared file server. |
| **Have `init` ask, and save a new `failure_domain`** | Chosen. It can only merge stores: two count as two copies if their domains differ *and* the older checks pass. |

**No default.** On a terminal `init` prompts, and in a script it refuses with the option to add. Offering the host's name as the default would have brought the old behaviour back at one key press.
It doesn't ask for a trial, or if all stores are on loopback, since those are known to share a host.

**Older files** have no domains and work as before, because refusing them would stop clusters that may well be sound. `doctor store` warns of them.

**Kubernetes** moves pods, so a name given to `init` would mean nothing by itself. The manifest now spreads the stores over three zones, where it used to spread them over three nodes, which may be guests of one host.
We chose a spread constraint over anti-affinity, since anti-affinity is silently satisfied on nodes that lack the label. This has never run on Kubernetes.
