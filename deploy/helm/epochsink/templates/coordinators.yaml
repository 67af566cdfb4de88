apiVersion: v1
kind: Service
metadata:
  name: epochsink
spec:
  clusterIP: None
  # Nodes become ready only after they have found each other.
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: epochsink-coordinator}
  ports:
    - {name: grpc, port: 7401}
    - {name: raft, port: 7402}
    - {name: https, port: 7403}
---
{{ include "epochsink.disruptionBudget" "coordinator" }}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: coordinator
spec:
  serviceName: epochsink
  replicas: {{ .Values.coordinators.replicas }}
  # The first start needs every voter. Updates still replace one pod at a time.
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector:
    matchLabels: {app.kubernetes.io/name: epochsink-coordinator}
  template:
    metadata:
      labels: {app.kubernetes.io/name: epochsink-coordinator}
    spec:
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app.kubernetes.io/name: epochsink-coordinator}
      {{- include "epochsink.pod" (dict "root" . "role" "coordinator" "hasVolumeClaim" true
            "javaOptions" .Values.coordinators.javaOptions
            "tlsSecret" .Values.secrets.coordinatorTls "catalogSecret" .Values.secrets.catalog) | nindent 6 }}
          {{- include "epochsink.probes" . | nindent 10 }}
          resources: {{ toJson .Values.coordinators.resources }}
          args:
            - coordinator
            - --id=$(POD_NAME)
            - --data-directory=/var/lib/epochsink/data
            - --listen=0.0.0.0:7401
            - --advertise=$(POD_NAME).epochsink:7401
            - --raft-listen=0.0.0.0:7402
            - --http-listen=0.0.0.0:7403
            {{- range until (int .Values.coordinators.replicas) }}
            - --peers=coordinator-{{ . }}=coordinator-{{ . }}.epochsink:7402
            {{- end }}
            - --bootstrap
            - --catalog-properties=/etc/epochsink/catalog/catalog.properties
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        {{- with .Values.coordinators.storageClassName }}
        storageClassName: {{ quote . }}
        {{- end }}
        resources:
          requests: {storage: {{ .Values.coordinators.storage }}}
