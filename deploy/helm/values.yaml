# One release runs the trainer's region, one rollout region, or both. See docs/kubernetes.md.

# The size of the published weights, in GB. Disks and the workers' memory follow from it.
modelGB: null

images:  # deploy/Dockerfile builds these.
  weightrelay: weightrelay:0.2.0
  etcd: weightrelay-etcd:3.5.28
  vllm: weightrelay-vllm:0.2.0
imagePullSecrets: []  # such as [{name: registry}]
storageClass: ""  # the cluster's default
clusterDomain: cluster.local

# The three members of etcd, the three stores and the monitor.
trainerRegion:
  enabled: false
  # Each store needs a failure domain of its own, or one failure could take both copies of a version.
  # In a single zone, use a label that names the rack or the physical host. Two nodes may share a
  # hypervisor, so kubernetes.io/hostname will do only on bare metal.
  topologyKey: topology.kubernetes.io/zone
  storeCores: 8
  etcdState: new  # `existing` once a member has been added again
  etcdToken: log-1  # another for each restore of the log
  nodeSelector: {}
  tolerations: []

# The two relays and the workers.
rolloutRegion:
  name: ""  # as in cluster.toml. Without one, the release has no relays and no workers.
  relayCores: 8
  nodeSelector: {}  # of the relays
  tolerations: []

workers:
  cores: 16
  # One pod runs on each such node, unless `vllm.replicas` is set.
  nodeLabel: weightrelay/worker
  nodeSelector: {}
  tolerations:
    - {key: nvidia.com/gpu, operator: Exists}
    - {key: amd.com/gpu, operator: Exists}
  gpuResource: nvidia.com/gpu
  # In namespace weightrelay, `worker` is the name in every worker's certificate. A second region in
  # that namespace needs another.
  serviceName: worker
  serviceType: ClusterIP
  plainPort: 0  # the region's `plain_port` in cluster.toml, if it has one

# For a worker that starts its engine itself, in its own container.
engine:
  image: ""  # It needs weightrelay and the engine. The default has no engine.
  gpus: 0
  memoryGi: 0  # the engine's own
  # True for vLLM and SGLang, unless `allow_attach` is set. The worker then keeps one buffer, not two.
  takesCopy: false

# Pods with your own `vllm serve` and a worker beside it, in place of a worker on each node.
vllm:
  replicas: 0
  gpus: 4
  cores: 16
  memoryGi: 64  # Add 0.4% of the model for each rank to what vLLM needs by itself.
  modelClaim: models
  modelPath: policy
  extraArgs: []
