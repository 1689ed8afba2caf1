# For the region eu.
apiVersion: v1
kind: Service
metadata: {name: eu-relay, namespace: weightrelay}
spec:
  clusterIP: None
  # They must find each other in order to become ready, and callers choose among them themselves.
  publishNotReadyAddresses: true
  selector: {app: eu-relay}
  ports: [{port: 7401}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: eu-relay, namespace: weightrelay}
spec:
  selector: {matchLabels: {app: eu-relay}}
  maxUnavailable: 1
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: eu-relay, namespace: weightrelay}
spec:
  serviceName: eu-relay
  replicas: 2
  ordinals: {start: 1}  # as `weightrelay init` numbers them
  podManagementPolicy: Parallel
  minReadySeconds: 30  # to catch up, before the next is restarted
  selector: {matchLabels: {app: eu-relay}}
  template:
    metadata: {labels: {app: eu-relay}}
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
      affinity:
        podAntiAffinity:  # Each is the other's spare.
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector: {matchLabels: {app: eu-relay}}
      terminationGracePeriodSeconds: 60  # above stop_timeout_s
      containers:
        - name: relay
          image: weightrelay:0.2.0
          args: [relay, --name=$(POD), --data-root=/var/lib/weightrelay]
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
          ports: [{containerPort: 7401}]
          resources: {requests: {cpu: "8", memory: 4Gi}}
          startupProbe:
            exec: {command: [probe, relay, "7401", /healthz]}
            periodSeconds: 2
            timeoutSeconds: 5
            failureThreshold: 150
          livenessProbe:  # Only of the process: a restart fixes nothing that is cut off.
            exec: {command: [probe, relay, "7401", /healthz]}
            timeoutSeconds: 10
            failureThreshold: 6
          readinessProbe:
            exec: {command: [probe, relay, "7401", /readyz]}
            periodSeconds: 2
            timeoutSeconds: 5
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: config, mountPath: /etc/weightrelay}
            - {name: trust, mountPath: /etc/weightrelay/keys/trust}
            - {name: keys, mountPath: /etc/weightrelay/keys/relay}
            - {name: data, mountPath: /var/lib/weightrelay}
      volumes:
        - {name: config, configMap: {name: cluster}}
        - {name: trust, configMap: {name: trust}}
        - {name: keys, secret: {secretName: relay, defaultMode: 288}}  # 0440
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 700Gi}}  # five times the model
