# Your own vLLM, with a worker beside it. Apply this in place of rollout-region/workers.yaml.
# Sizes are for a model of 140 GB. docs/kubernetes.md says what a pod of your own must keep.

# This Service is https://worker.weightrelay:7402, the name in every worker's certificate.
apiVersion: v1
kind: Service
metadata: {name: worker, namespace: weightrelay}
spec:
  selector: {app: eu-vllm}
  ports: [{port: 7402}]
---
apiVersion: v1
kind: Service
metadata: {name: eu-vllm, namespace: weightrelay}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: eu-vllm}
  ports: [{port: 7402}]
---
apiVersion: apps/v1
kind: StatefulSet  # A preempted pod comes back under its name, and so stops being missing.
metadata: {name: eu-vllm, namespace: weightrelay}
spec:
  serviceName: eu-vllm
  replicas: 1
  ordinals: {start: 1}
  podManagementPolicy: Parallel
  selector: {matchLabels: {app: eu-vllm}}
  template:
    metadata: {labels: {app: eu-vllm}}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:  # vLLM reads the buffers as the worker's user, or through this fsGroup.
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      tolerations: [{key: nvidia.com/gpu, operator: Exists}]
      terminationGracePeriodSeconds: 60  # above stop_timeout_s
      containers:
        - name: worker
          image: weightrelay-vllm:0.2.0  # It checks each version with transformers, on the CPU.
          command: [weightrelay]
          args: [worker, --data-root=/var/lib/weightrelay]
          env:
            - {name: WEIGHTRELAY_CONFIG, value: /etc/weightrelay/cluster.toml}
            - {name: WEIGHTRELAY_REGION, value: eu}
            - {name: WEIGHTRELAY_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: WEIGHTRELAY_ADDRESS, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
          ports: [{containerPort: 7402}]
          resources:  # The buffers count as its memory, and not as vLLM's.
            requests: {cpu: "16", memory: 160Gi}
            limits: {memory: 160Gi}
          lifecycle:  # The Service stops sending rollouts before the worker refuses them.
            preStop: {sleep: {seconds: 5}}
          startupProbe:
            httpGet: {scheme: HTTPS, port: 7402, path: /healthz}
            periodSeconds: 2
            timeoutSeconds: 5
            failureThreshold: 150
          livenessProbe:  # Only of the process: a restart fixes nothing that is cut off.
            httpGet: {scheme: HTTPS, port: 7402, path: /healthz}
            timeoutSeconds: 10
            failureThreshold: 6
          readinessProbe:  # It speaks for vLLM too.
            httpGet: {scheme: HTTPS, port: 7402, path: /readyz}
            periodSeconds: 2
            timeoutSeconds: 5
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: config, mountPath: /etc/weightrelay}
            - {name: trust, mountPath: /etc/weightrelay/keys/trust}
            - {name: keys, mountPath: /etc/weightrelay/keys/worker}
            - {name: vllm-key, mountPath: /etc/vllm}
            - {name: data, mountPath: /var/lib/weightrelay}
            - {name: buffers, mountPath: /dev/shm}
            - {name: scratch, mountPath: /tmp}
        - name: vllm
          image: weightrelay-vllm:0.2.0  # yours, with weightrelay installed: see the Dockerfile
          command: [vllm, serve]
          args:
            - /models/policy
            - --port=8000
            - --tensor-parallel-size=$(GPUS)
            - --generation-config=vllm
            - --middleware=weightrelay.integrations.vllm.door.Door
            - --worker-extension-cls=weightrelay.integrations.vllm.rank.Rank
            - --enable-scale-out
          env:
            - {name: GPUS, value: "4"}
            - {name: VLLM_API_KEY, valueFrom: {secretKeyRef: {name: vllm, key: api-key}}}
            - {name: HOME, value: /tmp}  # The image has no such user, and its caches need a place.
            - {name: USER, value: vllm}
          ports: [{containerPort: 8000}]
          resources:  # Add 0.4% of the model for each rank to what vLLM needs by itself.
            requests: {cpu: "16", memory: 64Gi}
            limits: {memory: 64Gi, nvidia.com/gpu: "4"}
          lifecycle:  # It outlasts the worker's drain.
            preStop: {sleep: {seconds: 45}}
          startupProbe:
            httpGet: {port: 8000, path: /health}
            timeoutSeconds: 5
            failureThreshold: 180
          livenessProbe:  # The worker never ends a server that hangs, or that a load has broken.
            httpGet: {port: 8000, path: /health}
            timeoutSeconds: 10
            failureThreshold: 6
          securityContext:
            allowPrivilegeEscalation: false
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: models, mountPath: /models, readOnly: true}
            - {name: buffers, mountPath: /dev/shm}
            - {name: vllm-scratch, mountPath: /tmp}
      volumes:
        - {name: config, configMap: {name: cluster}}
        - {name: trust, configMap: {name: trust}}
        - {name: keys, secret: {secretName: worker, defaultMode: 288}}  # 0440
        - {name: vllm-key, secret: {secretName: vllm, defaultMode: 288}}
        - {name: models, persistentVolumeClaim: {claimName: models, readOnly: true}}
        # A buffer and a patch for 140 GB, and what vLLM's ranks share among themselves.
        - {name: buffers, emptyDir: {medium: Memory, sizeLimit: 166Gi}}
        - {name: scratch, emptyDir: {}}
        - {name: vllm-scratch, emptyDir: {}}
  volumeClaimTemplates:  # The self-check's verdict must outlast the pod.
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 10Gi}}
