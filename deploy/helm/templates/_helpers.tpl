{{- define "weightrelay.modelGB" -}}
{{- if not (gt (float64 .Values.modelGB) 0.0) }}
{{- fail "set modelGB to the size of the weights in GB, as in --set modelGB=140" }}
{{- end }}
{{- float64 .Values.modelGB }}
{{- end }}

{{/* A worker's shared memory in MiB, given the root and how many times the model it holds.
     3% is added for the small files and the header. */}}
{{- define "weightrelay.sharedMi" -}}
{{- mulf (include "weightrelay.modelGB" (index . 0)) (index . 1) 1.03 953.675 | ceil | int }}
{{- end }}

{{/* A worker's memory in MiB, given its shared memory. Page tables and cached pieces add 3%. */}}
{{- define "weightrelay.memoryMi" -}}
{{- mulf . 1.03 | addf 2048 | ceil | int }}
{{- end }}

{{/* A store or a relay needs five times the model, and keeps 1 GB free. */}}
{{- define "weightrelay.diskGi" -}}
{{- mulf (include "weightrelay.modelGB" .) 5 | ceil | int | max 20 }}
{{- end }}

{{/* What every pod's spec has, given the root and the values that place the pod. */}}
{{- define "weightrelay.pod" -}}
automountServiceAccountToken: false
enableServiceLinks: false
imagePullSecrets: {{ toJson (index . 0).Values.imagePullSecrets }}
nodeSelector: {{ toJson (index . 1).nodeSelector }}
tolerations: {{ toJson (index . 1).tolerations }}
terminationGracePeriodSeconds: 60  # above stop_timeout_s
securityContext:
  runAsNonRoot: true
  runAsUser: 10001
  runAsGroup: 10001
  fsGroup: 10001
  fsGroupChangePolicy: OnRootMismatch
  seccompProfile: {type: RuntimeDefault}
{{- end }}

{{- define "weightrelay.apart" -}}
affinity:
  podAntiAffinity:
    requiredDuringSchedulingIgnoredDuringExecution:
      - topologyKey: kubernetes.io/hostname
        labelSelector: {matchLabels: {app: {{ . }}}}
{{- end }}

{{/* Liveness is only that of the process, since a restart fixes nothing that is cut off. */}}
{{- define "weightrelay.probes" -}}
startupProbe:
  {{ .alive }}
  periodSeconds: 2
  timeoutSeconds: 5
  failureThreshold: {{ .startTries | default 150 }}
livenessProbe:
  {{ .alive }}
  timeoutSeconds: 10
  failureThreshold: 6
readinessProbe:
  {{ .ready }}
  periodSeconds: 2
  timeoutSeconds: 5
{{- end }}

{{/* The probes of a node that admits nobody without a certificate, given its role and port. */}}
{{- define "weightrelay.probesWithKeys" -}}
{{- $ask := printf "exec: {command: [probe, %s, \"%d\", %%s]}" (index . 0) (index . 1) }}
{{- include "weightrelay.probes" (dict "alive" (printf $ask "/healthz") "ready" (printf $ask "/readyz")) }}
{{- end }}

{{/* The end of a container, given the role of its keys. More mounts may follow. */}}
{{- define "weightrelay.confinedWithMounts" -}}
securityContext:
  allowPrivilegeEscalation: false
  readOnlyRootFilesystem: true
  capabilities: {drop: [ALL]}
volumeMounts:
  - {name: config, mountPath: /etc/weightrelay}
  - {name: trust, mountPath: /etc/weightrelay/keys/trust}
  - {name: keys, mountPath: /etc/weightrelay/keys/{{ . }}}
{{- end }}

{{/* The volumes for those mounts. More may follow. */}}
{{- define "weightrelay.volumes" -}}
volumes:
  - {name: config, configMap: {name: cluster}}
  - {name: trust, configMap: {name: trust}}
  - {name: keys, secret: {secretName: {{ . }}, defaultMode: 288}}  # 0440
  {{- if eq . "worker" }}
  - {name: verdicts, configMap: {name: verdicts, optional: true}}
  {{- end }}
{{- end }}

{{/* A StatefulSet's disk, given the root and its GiB. */}}
{{- define "weightrelay.claim" -}}
volumeClaimTemplates:
  - metadata: {name: data}
    spec:
      accessModes: [ReadWriteOnce]
      {{- with (index . 0).Values.storageClass }}
      storageClassName: {{ quote . }}
      {{- end }}
      resources: {requests: {storage: {{ index . 1 }}Gi}}
{{- end }}

{{/* A Service that names each pod. The pods must find each other in order to become ready. */}}
{{- define "weightrelay.names" -}}
apiVersion: v1
kind: Service
metadata: {name: {{ .name }}}
spec:
  clusterIP: None
  publishNotReadyAddresses: true
  selector: {app: {{ .name }}}
  ports: {{ .ports }}
{{- end }}

{{/* Servers that go down one at a time, up to their pod's spec. */}}
{{- define "weightrelay.servers" -}}
{{ include "weightrelay.names" . }}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: {{ .name }}}
spec:
  selector: {matchLabels: {app: {{ .name }}}}
  maxUnavailable: 1
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: {{ .name }}}
spec:
  serviceName: {{ .name }}
  replicas: {{ .count }}
  ordinals: {start: 1}  # as `weightrelay init` numbers them
  podManagementPolicy: Parallel
  minReadySeconds: 30  # to catch up, before the next is restarted
  selector: {matchLabels: {app: {{ .name }}}}
  template:
    metadata: {labels: {app: {{ .name }}}}
{{- end }}

{{/* The container of a store or a relay. */}}
{{- define "weightrelay.server" -}}
name: {{ .role }}
image: {{ quote .image }}
args: [{{ .role }}, --name=$(POD), --data-root=/var/lib/weightrelay]
env:
  - {name: POD, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
ports: [{containerPort: {{ .port }}}]
resources: {requests: {cpu: {{ quote .cores }}, memory: 8Gi}}
{{ include "weightrelay.probesWithKeys" (list .role .port) }}
{{ include "weightrelay.confinedWithMounts" .role }}
  - {name: data, mountPath: /var/lib/weightrelay}
{{- end }}

{{/* What a worker's container has in either kind of pod. More mounts may follow. */}}
{{- define "weightrelay.worker" -}}
args: [worker, --data-root=/var/lib/weightrelay]
env:
  - {name: WEIGHTRELAY_CONFIG, value: /etc/weightrelay/cluster.toml}
  - {name: WEIGHTRELAY_REGION, value: {{ quote .region }}}
  - {name: WEIGHTRELAY_NAME, valueFrom: {fieldRef: {fieldPath: {{ .nameField }}}}}
  - {name: WEIGHTRELAY_ADDRESS, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
ports: [{containerPort: 7402}]
lifecycle:  # The Service stops sending rollouts before the worker refuses them.
  preStop: {sleep: {seconds: 5}}
{{- $ask := "httpGet: {scheme: HTTPS, port: 7402, path: %s}" }}
{{ include "weightrelay.probes" (dict "alive" (printf $ask "/healthz") "ready" (printf $ask "/readyz")) }}
{{ include "weightrelay.confinedWithMounts" "worker" }}
  - {name: verdicts, mountPath: /etc/weightrelay/verdicts}
  - {name: data, mountPath: /var/lib/weightrelay}
  - {name: buffers, mountPath: /dev/shm}
  - {name: scratch, mountPath: /tmp}
{{- end }}
