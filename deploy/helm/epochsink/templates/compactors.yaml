{{ include "epochsink.disruptionBudget" "compactor" }}
---
apiVersion: apps/v1
kind: Deployment
metadata:
  name: compactor
spec:
  replicas: {{ .Values.compactors.replicas }}
  selector:
    matchLabels: {app.kubernetes.io/name: epochsink-compactor}
  template:
    metadata:
      labels: {app.kubernetes.io/name: epochsink-compactor}
    spec:
      {{- include "epochsink.pod" (dict "root" . "role" "compactor" "javaOptions" .Values.compactors.javaOptions
            "tlsSecret" .Values.secrets.compactorTls
            "catalogSecret" (.Values.secrets.storage | default .Values.secrets.catalog)) | nindent 6 }}
          resources: {{ toJson .Values.compactors.resources }}
          args:
            - compactor
            - --coordinators=$(EPOCHSINK_COORDINATORS)
            - --threads={{ .Values.compactors.threads }}
            - --catalog-properties=/etc/epochsink/catalog/catalog.properties
