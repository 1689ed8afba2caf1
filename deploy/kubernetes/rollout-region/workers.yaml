# This Service is https://worker.weightrelay:7402, the name in every worker's certificate. It is for
# rollouts alone. Workers reach each other by their pods' addresses, ready or not.
apiVersion: v1
kind: Service
metadata: {name: worker, namespace: weightrelay}
spec:
  selector: {app: worker}
  ports: [{port: 7402}]
---
apiVersion: apps/v1
kind: DaemonSet
metadata: {name: worker, namespace: weightrelay}
spec:
  updateStrategy: {rollingUpdate: {maxUnavailable: 5%}}  # The rest feed those that come back.
  selector: {matchLabels: {app: worker}}
  template:
    metadata: {labels: {app: worker}}
    spec:
      nodeSelector: {weightrelay/worker: "true"}
      tolerations: [{key: nvidia.com/gpu, operator: Exists}, {key: amd.com/gpu, operator: Exists}]
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      terminationGracePeriodSeconds: 60  # above stop_timeout_s
      containers:
        - name: worker
          image: weightrelay:0.2.0  # With an [engine], one that has it too, and ask for its GPUs.
          args: [worker, --data-root=/var/lib/weightrelay]
          env:
            - {name: WEIGHTRELAY_REGION, value: eu}
            - {name: WEIGHTRELAY_NAME, valueFrom: {fieldRef: {fieldPath: spec.nodeName}}}
            - {name: WEIGHTRELAY_ADDRESS, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
          ports: [{containerPort: 7402}]
          resources:  # The buffers count as its memory.
            requests: {cpu: "16", memory: 280Gi}
            limits: {memory: 280Gi}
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
          readinessProbe:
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
            - {name: data, mountPath: /var/lib/weightrelay}
            - {name: buffers, mountPath: /dev/shm}
            - {name: scratch, mountPath: /tmp}
      volumes:
        - {name: config, configMap: {name: cluster}}
        - {name: trust, configMap: {name: trust}}
        - {name: keys, secret: {secretName: worker, defaultMode: 288}}  # 0440
        - {name: data, emptyDir: {}}
        - {name: buffers, emptyDir: {medium: Memory, sizeLimit: 270Gi}}  # twice 140 GB
        - {name: scratch, emptyDir: {}}
