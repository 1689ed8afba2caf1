# Joining, stopping and checking a host

All on the 32-core Xeon VM, shared and noisy, held to 4 cores.

## A planned stop

SIGTERM used to cancel everything, which for a rollout was a crash. Now the first cancellation of a
node runs its `drain` beside its loops, and a second cancels that too (`runtime/stopping.py`).

`python -m benchmarks.stops` signals one node while a version of 20 MB is crossing a 2 Mbit/s link,
with a rollout always running on each of 16 workers. Each cell is a range over 2 stores, 2 relays or
4 workers, in one run with TLS (seed 53270) and one without (38506). With no signal, time-to-fleet
was 1.2 to 1.5 s, and the link carried 234 to 237 KB.

| | Exit | Time-to-fleet | Link, KB | Rollouts |
|---|---|---|---|---|
| Store, SIGTERM | 0.6 to 1.0 s | 1.3 to 1.4 s | 234 to 249 | |
| Relay, SIGTERM | 1.0 to 1.4 s | 1.3 to 1.6 s | 235 to 242 | 1,858 finished; none lost or refused, but those sent to a worker after its signal |
| Worker, SIGTERM | 0.6 to 1.6 s | 1.3 to 1.6 s | 235 to 239 | |
| Store, SIGKILL | | 1.3 to 1.6 s | 235 to 246 | |
| Relay, SIGKILL | | 1.4 to 2.0 s | 240 to 255 | 1,997 finished; 6 lost |
| Worker, SIGKILL | | 1.3 to 1.7 s | 235 to 287 | |

No publish failed. So the drain saves the rollouts, and little else: on one machine a dead node's
connections are reset at once, and failover was already that quick. An idle worker exits in 0.16 s.

Choices, made by reading the code and not by measuring:

- **A draining worker builds nothing.** The next version would cut its rollouts after `drain_s`.
- **It never refuses a peer.** A peer takes a refusal to mean that nobody above has the piece, but
  goes straight to a spare when a feeder hangs up. So it gives up its seat, feeds to the end, and
  doesn't linger.
- **Stores and relays wait for a lull of 0.3 s** in pieces and writes, and not for all requests to
  end: some are long polls, and a publish is many requests.
- **A draining relay still answers a worker in a hurry**, which may have no other relay.

## Trusting a worker that joins

Its address can't be in the certificate that all workers share. Wildcards need DNS names, which pods
lack, and a certificate for each needs the authority online. But every worker's already names
`worker.weightrelay`, which is also what Kubernetes calls the Service `worker` in the namespace
`weightrelay`. Clients check that name.

The roll was first kept by name, and a silent worker was asked at its address. Two hosts with one name
then looked like one, and a dead pod looked alive once another had its address. Now the roll goes by
both, and the answer must bear the name.

## Measuring a link

Fetching real pieces would work only after a publish, and could make a relay cross its link. So stores
and relays serve noise, for 3 s over 4 connections, and the first second is not counted. Through the
shaping proxy at 50 Mbit/s the doctor read 49.6. On loopback it read 14 Gbit/s, so it understates a
faster link.

## Without Docker, systemd or Kubernetes

A linter can't tell whether a probe would pass, so the tests run each unit's and pod's own command
under bubblewrap, as another user. [deploy/README.md](../deploy/README.md) says what that leaves out.
Once, by hand:

- The Dockerfile's `pip install` worked on just the files that it copies.
- Under `strace -f -c`, a cluster with TLS and no engine made 90 kinds of system call, all of them in
  the units' `@system-service`. `systemd-analyze security` rates the worker's unit 2.2 of 10.
- The doctor refused a real etcd 3.5.1.

## A chart in place of manifests

The manifests had one region and 140 GB written into six files. Kustomize can't compute shared memory from a size, so they became a Helm chart. We compared its objects for `eu` and 140 GB with the manifests', field by field.
The servers keep their names, selectors and claims. On a real API server, `helm install --take-ownership` adopted the manifests' StatefulSets and claims without replacing one.

The keys stay in Secrets that `kubectl` makes, since Helm would keep a copy of every role's keys in each release's record. The test runs the controllers as well as the API server, because a taint and the `restricted` policy act only when pods are made.

## What has run

| Here | Checked by `make test-deploy` | **Never run** |
|---|---|---|
| `init` and `run` | With `make test`: a cluster serves while roles and `run` are killed, and machines are wiped and moved. | With any etcd but 3.4.23. |
| `deploy/systemd` | `systemd-analyze verify` and `security`. The store's, relay's and worker's commands serve a version and stop, as another user, with a read-only file system and the keys hidden that the units hide. | **Under systemd**, so neither were its other restrictions, with an engine or without. |

The chart:

| | Has run | **Never run** |
|---|---|---|
| The Dockerfile | `hadolint`, in `make test-deploy` | **No image was built**, and the release of etcd that it pins was not run. |
| The chart | In `make test-deploy`, this page's `helm` commands on the API server and controllers of Kubernetes 1.34. They make every pod under the `restricted` policy, and a worker for a tainted GPU node. | A scheduler or a kubelet. |
| The cluster | In `make test-deploy`. Every pod's arguments, variables, mounts and probes make a cluster that serves, each pod in a network namespace, with the `init` above. | **On Kubernetes**: its DNS, scheduling, volumes, limits, Services and rollouts. |
| The pod with vLLM | By hand, [both containers in namespaces](../tests/deploy/vllm_pod.py), with vLLM 0.32 on a CPU, one rank and SmolLM2-135M. They served two versions, and again after each container was killed. | **On Kubernetes, or with a GPU.** Nor were `preStop` and the second start run in this pod. |
