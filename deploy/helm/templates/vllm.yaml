{{- if and .Values.rolloutRegion.name .Values.vllm.replicas }}
{{- $name := printf "%s-vllm" .Values.rolloutRegion.name }}
{{- $vllm := .Values.vllm }}
{{- $sharedMi := include "weightrelay.sharedMi" (list . 1.12) }}
{{- $memoryMi := include "weightrelay.memoryMi" $sharedMi }}
{{ include "weightrelay.names" (dict "name" $name "ports" "[{port: 7402}]") }}
---
apiVersion: apps/v1
kind: StatefulSet  # A preempted pod comes back under its name, with the self-check's verdict on its disk.
metadata: {name: {{ $name }}}
spec:
  serviceName: {{ $name }}
  replicas: {{ $vllm.replicas }}
  ordinals: {start: 1}
  podManagementPolicy: Parallel
  selector: {matchLabels: {app: {{ $name }}}}
  template:
    metadata: {labels: {app: {{ $name }}}}
    spec:
      {{- include "weightrelay.pod" (list . .Values.workers) | nindent 6 }}
      containers:
        - name: worker
          image: {{ quote .Values.images.vllm }}  # It checks each version with transformers, on the CPU.
          command: [weightrelay]
          resources:  # The buffers count as its memory, and not as vLLM's.
            requests: {cpu: {{ quote .Values.workers.cores }}, memory: {{ $memoryMi }}Mi}
            limits: {memory: {{ $memoryMi }}Mi}
          {{- include "weightrelay.worker" (dict "region" .Values.rolloutRegion.name "nameField" "metadata.name") | nindent 10 }}
            - {name: vllm-key, mountPath: /etc/vllm}
        - name: vllm
          image: {{ quote .Values.images.vllm }}
          command: [vllm, serve]
          args:
            - /models/{{ $vllm.modelPath }}
            - --port=8000
            - --tensor-parallel-size=$(GPUS)
            - --generation-config=vllm
            - --middleware=weightrelay.integrations.vllm.door.Door
            - --worker-extension-cls=weightrelay.integrations.vllm.rank.Rank
            - --enable-scale-out
            {{- range $vllm.extraArgs }}
            - {{ quote . }}
            {{- end }}
          env:
            - {name: GPUS, value: {{ quote $vllm.gpus }}}
            - {name: VLLM_API_KEY, valueFrom: {secretKeyRef: {name: vllm, key: api-key}}}
            - {name: HOME, value: /tmp}  # The image has no such user, and its caches need a place.
            - {name: USER, value: vllm}
          ports: [{containerPort: 8000}]
          resources:
            requests: {cpu: {{ quote $vllm.cores }}, memory: {{ $vllm.memoryGi }}Gi}
            limits: {memory: {{ $vllm.memoryGi }}Gi, {{ .Values.workers.gpuResource }}: {{ quote $vllm.gpus }}}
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
      {{- include "weightrelay.volumes" "worker" | nindent 6 }}
        - {name: vllm-key, secret: {secretName: vllm, defaultMode: 288}}
        - {name: models, persistentVolumeClaim: {claimName: {{ quote $vllm.modelClaim }}, readOnly: true}}
        # A buffer and a patch, and what vLLM's ranks share among themselves.
        - {name: buffers, emptyDir: {medium: Memory, sizeLimit: {{ add $sharedMi 16384 }}Mi}}
        - {name: scratch, emptyDir: {}}
        - {name: vllm-scratch, emptyDir: {}}
  {{- include "weightrelay.claim" (list . 10) | nindent 2 }}
{{- end }}
