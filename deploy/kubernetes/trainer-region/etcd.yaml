apiVersion: v1
kind: Service
metadata: {name: etcd, namespace: weightrelay}
spec:
  clusterIP: None
  # They must find each other in order to become ready, and callers choose among them themselves.
  publishNotReadyAddresses: true
  selector: {app: etcd}
  ports: [{name: client, port: 2379}, {name: peer, port: 2380}]
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: etcd, namespace: weightrelay}
spec:
  selector: {matchLabels: {app: etcd}}
  maxUnavailable: 1
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: etcd, namespace: weightrelay}
spec:
  serviceName: etcd
  replicas: 3
  ordinals: {start: 1}  # as `weightrelay init` numbers them
  podManagementPolicy: Parallel
  minReadySeconds: 30  # to catch up, before the next is restarted
  selector: {matchLabels: {app: etcd}}
  template:
    metadata: {labels: {app: etcd}}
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
        podAntiAffinity:  # Or one machine could take the majority with it.
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector: {matchLabels: {app: etcd}}
      containers:
        - name: etcd
          image: weightrelay-etcd:3.5.28
          # Named here too, so that an image without the guard fails to start.
          command: [etcd-guard, /var/lib/etcd/log, etcd]
          args:
            - --name=$(POD)
            - --data-dir=/var/lib/etcd/log
            - --listen-client-urls=https://0.0.0.0:2379
            - --listen-peer-urls=https://0.0.0.0:2380
            - --listen-metrics-urls=http://0.0.0.0:2381
            - --advertise-client-urls=https://$(POD).$(DOMAIN):2379
            - --initial-advertise-peer-urls=https://$(POD).$(DOMAIN):2380
            - --initial-cluster=etcd-1=https://etcd-1.$(DOMAIN):2380,etcd-2=https://etcd-2.$(DOMAIN):2380,etcd-3=https://etcd-3.$(DOMAIN):2380
            - --initial-cluster-state=new  # `existing` for a member that has been added again
            - --initial-cluster-token=log-1  # another for each restore of the log
            - --auto-compaction-retention=1h
            - --pre-vote
            - --logger=zap
            - --cert-file=/etc/weightrelay/keys/etcd/tls.pem
            - --key-file=/etc/weightrelay/keys/etcd/tls.pem
            - --trusted-ca-file=/etc/weightrelay/keys/trust/etcd-ca.pem
            - --client-cert-auth
            - --peer-cert-file=/etc/weightrelay/keys/etcd/tls.pem
            - --peer-key-file=/etc/weightrelay/keys/etcd/tls.pem
            - --peer-trusted-ca-file=/etc/weightrelay/keys/trust/etcd-ca.pem
            - --peer-client-cert-auth
          env:
            - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: DOMAIN, value: etcd.weightrelay.svc.cluster.local}
          ports: [{containerPort: 2379}, {containerPort: 2380}, {containerPort: 2381}]
          resources: {requests: {cpu: "1", memory: 1Gi}}
          startupProbe:  # The guard waits for the other members, however long that takes.
            httpGet: {port: 2381, path: /metrics}
            periodSeconds: 2
            timeoutSeconds: 5
            failureThreshold: 2147483647
          livenessProbe:  # Only of the process: a restart fixes nothing that is cut off.
            httpGet: {port: 2381, path: /metrics}
            timeoutSeconds: 10
            failureThreshold: 6
          readinessProbe:
            httpGet: {port: 2381, path: /health}
            periodSeconds: 2
            timeoutSeconds: 5
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: config, mountPath: /etc/weightrelay}
            - {name: trust, mountPath: /etc/weightrelay/keys/trust}
            - {name: keys, mountPath: /etc/weightrelay/keys/etcd}
            - {name: data, mountPath: /var/lib/etcd}
      volumes:
        - {name: config, configMap: {name: cluster}}
        - {name: trust, configMap: {name: trust}}
        - {name: keys, secret: {secretName: etcd, defaultMode: 288}}  # 0440
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOnce]
        resources: {requests: {storage: 10Gi}}
