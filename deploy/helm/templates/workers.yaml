{{- if .Values.rolloutRegion.name }}
{{- $region := .Values.rolloutRegion.name }}
{{- $workers := .Values.workers }}
# This Service is for rollouts alone. Workers reach each other by their pods' addresses, ready or not.
apiVersion: v1
kind: Service
metadata: {name: {{ $workers.serviceName }}}
spec:
  type: {{ $workers.serviceType }}
  selector: {app: {{ $region }}-{{ ternary "vllm" "worker" (gt (int .Values.vllm.replicas) 0) }}}
  ports:
    - {name: https, port: 7402}
    {{- with $workers.plainPort }}
    - {name: http, port: {{ . }}}
    {{- end }}
{{- if not .Values.vllm.replicas }}
{{- $engine := .Values.engine }}
{{- $sharedMi := include "weightrelay.sharedMi" (list . (ternary 1.12 2.0 $engine.takesCopy)) }}
{{- $memoryMi := add (include "weightrelay.memoryMi" $sharedMi) (mul $engine.memoryGi 1024) }}
{{- $nodes := merge (dict $workers.nodeLabel "true") $workers.nodeSelector }}
---
apiVersion: apps/v1
kind: DaemonSet
metadata: {name: {{ $region }}-worker}
spec:
  updateStrategy: {rollingUpdate: {maxUnavailable: 5%}}  # The rest feed those that come back.
  selector: {matchLabels: {app: {{ $region }}-worker}}
  template:
    metadata: {labels: {app: {{ $region }}-worker}}
    spec:
      {{- include "weightrelay.pod" (list . (dict "nodeSelector" $nodes "tolerations" $workers.tolerations)) | nindent 6 }}
      containers:
        - name: worker
          image: {{ $engine.image | default .Values.images.weightrelay | quote }}
          {{- if $engine.image }}
          command: [weightrelay]
          {{- end }}
          resources:  # The buffers count as its memory.
            requests: {cpu: {{ quote $workers.cores }}, memory: {{ $memoryMi }}Mi}
            limits:
              memory: {{ $memoryMi }}Mi
              {{- with $engine.gpus }}
              {{ $workers.gpuResource }}: {{ quote . }}
              {{- end }}
          {{- include "weightrelay.worker" (dict "region" $region "nameField" "spec.nodeName") | nindent 10 }}
      {{- include "weightrelay.volumes" "worker" | nindent 6 }}
        - {name: data, emptyDir: {}}
        # An engine's ranks share some of it among themselves.
        - {name: buffers, emptyDir: {medium: Memory, sizeLimit: {{ add $sharedMi (ternary 16384 0 (ne $engine.image "")) }}Mi}}
        - {name: scratch, emptyDir: {}}
{{- end }}
{{- end }}
