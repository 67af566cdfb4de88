{{ include "epochsink.disruptionBudget" "writer" }}
{{- $writers := .Values.writers }}
{{- $secrets := .Values.secrets }}
{{- range $zone := $writers.zones | default (list "") }}
{{- $name := list "writer" $zone | compact | join "-" | lower }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: {{ $name }}
spec:
  {{- if not (kindIs "invalid" $writers.replicas) }}
  replicas: {{ $writers.replicas }}
  {{- end }}
  minReadySeconds: 5
  strategy:
    rollingUpdate: {maxUnavailable: 0, maxSurge: 25%}
  selector:
    matchLabels: {app.kubernetes.io/name: epochsink-writer, app.kubernetes.io/component: {{ $name }}}
  template:
    metadata:
      labels: {app.kubernetes.io/name: epochsink-writer, app.kubernetes.io/component: {{ $name }}}
    spec:
      {{- with $zone }}
      nodeSelector: {topology.kubernetes.io/zone: {{ quote . }}}
      {{- end }}
      {{- include "epochsink.pod" (dict "root" $ "role" "writer" "javaOptions" $writers.javaOptions
            "tlsSecret" $secrets.writerTls "kafkaSecret" $secrets.kafka
            "catalogSecret" ($secrets.storage | default $secrets.catalog)) | nindent 6 }}
          {{- include "epochsink.probes" $ | nindent 10 }}
          resources: {{ merge (dict "requests" (dict "cpu" (toString $writers.cores))) $writers.resources | toJson }}
          args:
            - writer
            - --id=$(POD_NAME)
            - --coordinators=$(EPOCHSINK_COORDINATORS)
            - {{ print "--pool=" $writers.pool | quote }}
            - --pool-cores={{ $writers.cores }}
            {{- with $zone }}
            - {{ print "--zone=" . | quote }}
            {{- end }}
            - --data-directory=/var/lib/epochsink/data
            - --http-listen=0.0.0.0:7403
            - --catalog-properties=/etc/epochsink/catalog/catalog.properties
            {{- if $secrets.kafka }}
            - --kafka-properties=/etc/epochsink/kafka/kafka.properties
            {{- end }}
{{- end }}
