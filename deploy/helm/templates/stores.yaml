{{- if .Values.trainerRegion.enabled }}
{{ include "weightrelay.servers" (dict "name" "store" "count" 3 "ports" "[{port: 7400}]") }}
    spec:
      {{- include "weightrelay.pod" (list . .Values.trainerRegion) | nindent 6 }}
      topologySpreadConstraints:
        - topologyKey: {{ quote .Values.trainerRegion.topologyKey }}
          minDomains: 3
          maxSkew: 1
          whenUnsatisfiable: DoNotSchedule
          labelSelector: {matchLabels: {app: store}}
      containers:
        - envFrom:  # AWS_ACCESS_KEY_ID and the like, with a bucket
            - secretRef: {name: bucket, optional: true}
          {{- include "weightrelay.server" (dict "role" "store" "port" 7400 "image" .Values.images.weightrelay "cores" .Values.trainerRegion.storeCores) | nindent 10 }}
      {{- include "weightrelay.volumes" "store" | nindent 6 }}
  {{- include "weightrelay.claim" (list . (include "weightrelay.diskGi" .)) | nindent 2 }}
{{- end }}
