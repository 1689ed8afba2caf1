apiVersion: v2
name: weightrelay
description: Keeps rollout servers on an RL trainer's latest weights. See docs/kubernetes.md.
version: 0.2.0
kubeVersion: ">=1.31.0-0"
