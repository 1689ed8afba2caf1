apiVersion: v1
kind: Service
metadata: {name: store, namespace: weightrelay}
spec:
  clusterIP: None
  # They must find each other in order to become ready, and callers choose among them themselves.
  publishNotReadyAddresses: true
  selector: {app: store}
  ports: [{port: 7400}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: store, namespace: weightrelay}
spec:
  selector: {matchLabels: {app: store}}
  maxUnavailable: 1
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: store, namespace: weightrelay}
spec:
  serviceName: store
  replicas: 3
  ordinals: {start: 1}  # as `weightrelay init` numbers them
  podManagementPolicy: Parallel
  minReadySeconds: 30  # to catch up, before the next is restarted
  selector: {matchLabels: {app: store}}
  template:
    metadata: {labels: {app: store}}
    spec:
      automountServiceAccountToken: false
      enableServiceLinks: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 10001
        runAsGroup: 10001
        fsGroup: 10001
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      # Each store needs a failure domain of its own, or one failure could take both copies of a
      # version. Two nodes may share a hypervisor, and two zones can't. In a single zone, use a label
      # that names the rack or the physical host: kubernetes.io/hostname only on bare metal.
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          minDomains: 3
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          labelSelector: {matchLabels: {app: store}}
      terminationGracePeriodSeconds: 60  # above stop_timeout_s
      containers:
        - name: store
          image: weightrelay:0.2.0
          args: [store, --name=$(POD), --data-root=/var/lib/weightrelay]
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
          envFrom:  # AWS_ACCESS_KEY_ID and the like, with a bucket
            - secretRef: {name: bucket, optional: true}
          ports: [{containerPort: 7400}]
          resources: {requests: {cpu: "8", memory: 4Gi}}
          startupProbe:
            exec: {command: [probe, store, "7400", /healthz]}
            periodSeconds: 2
            timeoutSeconds: 5
            failureThreshold: 150
          livenessProbe:  # Only of the process: a restart fixes nothing that is cut off.
            exec: {command: [probe, store, "7400", /healthz]}
            timeoutSeconds: 10
            failureThreshold: 6
          readinessProbe:
            exec: {command: [probe, store, "7400", /readyz]}
            periodSeconds: 2
            timeoutSeconds: 5
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: config, mountPath: /etc/weightrelay}
            - {name: trust, mountPath: /etc/weightrelay/keys/trust}
            - {name: keys, mountPath: /etc/weightrelay/keys/store}
            - {name: data, mountPath: /var/lib/weightrelay}
      volumes:
        - {name: config, configMap: {name: cluster}}
        - {name: trust, configMap: {name: trust}}
        - {name: keys, secret: {secretName: store, defaultMode: 288}}  # 0440
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 700Gi}}  # five times the model
