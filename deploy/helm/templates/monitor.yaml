{{- if .Values.trainerRegion.enabled }}
apiVersion: v1
kind: Service
metadata: {name: monitor}
spec:
  selector: {app: monitor}
  ports: [{port: 7403}]
---
apiVersion: apps/v1
kind: Deployment
metadata: {name: monitor}
spec:
  replicas: 1  # Nothing depends on it.
  selector: {matchLabels: {app: monitor}}
  template:
    metadata: {labels: {app: monitor}}
    spec:
      {{- include "weightrelay.pod" (list . .Values.trainerRegion) | nindent 6 }}
      containers:
        - name: monitor
          image: {{ quote .Values.images.weightrelay }}
          args: [monitor, "--listen=0.0.0.0:7403"]
          ports: [{containerPort: 7403}]
          resources: {requests: {cpu: 500m, memory: 512Mi}}
          {{- include "weightrelay.probesWithKeys" (list "operator" 7403) | nindent 10 }}
          {{- include "weightrelay.confinedWithMounts" "operator" | nindent 10 }}
      {{- include "weightrelay.volumes" "operator" | nindent 6 }}
{{- end }}
