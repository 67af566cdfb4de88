{{- /* `helm upgrade --reuse-values` omits the keys that the installed chart lacks. */}}
{{- if (.Values.history).replicas }}
{{ include "epochsink.disruptionBudget" "history" }}
---
apiVersion: v1
kind: Service
metadata:
  name: epochsink-history
spec:
  selector: {app.kubernetes.io/name: epochsink-history}
  ports:
    - {name: https, port: 7404}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: history
spec:
  replicas: {{ .Values.history.replicas }}
  selector:
    matchLabels: {app.kubernetes.io/name: epochsink-history}
  template:
    metadata:
      labels: {app.kubernetes.io/name: epochsink-history}
    spec:
      {{- include "epochsink.pod" (dict "root" . "role" "history" "javaOptions" .Values.history.javaOptions
            "tlsSecret" (required "secrets.historyTls is unset; upgrade with --reset-then-reuse-values" .Values.secrets.historyTls)
            "catalogSecret" .Values.secrets.catalog "tokenSecret" .Values.secrets.historyToken) | nindent 6 }}
          resources: {{ toJson .Values.history.resources }}
          args:
            - history
            - --listen=0.0.0.0:7404
            - --token-file=/etc/epochsink/token/token
            - --catalog-properties=/etc/epochsink/catalog/catalog.properties
          ports:
            - {name: https, containerPort: 7404}
          readinessProbe:
            httpGet: {path: /healthz, port: https, scheme: HTTPS}
            periodSeconds: 2
{{- end }}
