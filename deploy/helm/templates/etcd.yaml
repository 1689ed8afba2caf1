{{- if .Values.trainerRegion.enabled }}
{{ include "weightrelay.servers" (dict "name" "etcd" "count" 3 "ports" "[{name: client, port: 2379}, {name: peer, port: 2380}]") }}
    spec:
      {{- include "weightrelay.pod" (list . .Values.trainerRegion) | nindent 6 }}
      {{- include "weightrelay.apart" "etcd" | nindent 6 }}
      containers:
        - name: etcd
          image: {{ quote .Values.images.etcd }}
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
            - --initial-cluster-state={{ .Values.trainerRegion.etcdState }}
            - --initial-cluster-token={{ .Values.trainerRegion.etcdToken }}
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
            - {name: DOMAIN, value: etcd.{{ .Release.Namespace }}.svc.{{ .Values.clusterDomain }}}
          ports: [{containerPort: 2379}, {containerPort: 2380}, {containerPort: 2381}]
          resources: {requests: {cpu: "1", memory: 1Gi}}
          # The guard waits for the other members, however long that takes.
          {{- $alive := "httpGet: {port: 2381, path: /metrics}" }}
          {{- $ready := "httpGet: {port: 2381, path: /health}" }}
          {{- include "weightrelay.probes" (dict "alive" $alive "ready" $ready "startTries" 2147483647) | nindent 10 }}
          {{- include "weightrelay.confinedWithMounts" "etcd" | nindent 10 }}
            - {name: data, mountPath: /var/lib/etcd}
      {{- include "weightrelay.volumes" "etcd" | nindent 6 }}
  {{- include "weightrelay.claim" (list . 10) | nindent 2 }}
{{- else if not .Values.rolloutRegion.name }}
{{- fail "set trainerRegion.enabled=true, or rolloutRegion.name, or both" }}
{{- end }}
