apiVersion: v1
kind: Service
metadata: {name: monitor, namespace: weightrelay}
spec:
  selector: {app: monitor}
  ports: [{port: 7403}]
---
apiVersion: apps/v1
kind: Deployment
metadata: {name: monitor, namespace: weightrelay}
spec:
  replicas: 1  # Nothing depends on it.
  selector: {matchLabels: {app: monitor}}
  template:
    metadata: {labels: {app: monitor}}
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
      containers:
        - name: monitor
          image: weightrelay:0.2.0
          args: [monitor, "--listen=0.0.0.0:7403"]
          ports: [{containerPort: 7403}]
          resources: {requests: {cpu: 500m, memory: 512Mi}}
          startupProbe:
            exec: {command: [probe, operator, "7403", /healthz]}
            periodSeconds: 2
            timeoutSeconds: 5
            failureThreshold: 150
          livenessProbe:  # Only of the process: a restart fixes nothing that is cut off.
            exec: {command: [probe, operator, "7403", /healthz]}
            timeoutSeconds: 10
            failureThreshold: 6
          readinessProbe:
            exec: {command: [probe, operator, "7403", /readyz]}
            periodSeconds: 2
            timeoutSeconds: 5
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: config, mountPath: /etc/weightrelay}
            - {name: trust, mountPath: /etc/weightrelay/keys/trust}
            - {name: keys, mountPath: /etc/weightrelay/keys/operator}
      volumes:
        - {name: config, configMap: {name: cluster}}
        - {name: trust, configMap: {name: trust}}
        - {name: keys, secret: {secretName: operator, defaultMode: 288}}  # 0440
