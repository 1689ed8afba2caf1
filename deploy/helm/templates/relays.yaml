{{- if .Values.rolloutRegion.name }}
{{- $name := printf "%s-relay" .Values.rolloutRegion.name }}
{{ include "weightrelay.servers" (dict "name" $name "count" 2 "ports" "[{port: 7401}]") }}
    spec:
      {{- include "weightrelay.pod" (list . .Values.rolloutRegion) | nindent 6 }}
      {{- include "weightrelay.apart" $name | nindent 6 }}
      containers:
        -
          {{- include "weightrelay.server" (dict "role" "relay" "port" 7401 "image" .Values.images.weightrelay "cores" .Values.rolloutRegion.relayCores) | nindent 10 }}
      {{- include "weightrelay.volumes" "relay" | nindent 6 }}
  {{- include "weightrelay.claim" (list . (include "weightrelay.diskGi" .)) | nindent 2 }}
{{- end }}
