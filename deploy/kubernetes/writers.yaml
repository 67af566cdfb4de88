# The writers of a job "parcels" with 400 writers: 16 processes of 25, and one more whose writers stand by.
apiVersion: v1
kind: Service
metadata:
  name: parcels-writer
spec:
  clusterIP: None
  selector: {app.kubernetes.io/name: parcels-writer}
  ports:
    - {name: https, port: 7403}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: parcels-writer
spec:
  serviceName: parcels-writer
  replicas: 17
  podManagementPolicy: Parallel
  minReadySeconds: 5
  selector:
    matchLabels: {app.kubernetes.io/name: parcels-writer}
  template:
    metadata:
      labels: {app.kubernetes.io/name: parcels-writer}
    spec:
      enableServiceLinks: false
      securityContext: {runAsNonRoot: true, fsGroup: 10001, seccompProfile: {type: RuntimeDefault}}
      containers:
        - name: writer
          image: epochsink:0.3.0
          args:
            - writer
            - --id=$(POD_NAME)
            - --job=parcels=25
            - --coordinators=coordinator-0.epochsink:7401,coordinator-1.epochsink:7401,coordinator-2.epochsink:7401
            - --data-directory=/var/lib/epochsink/data
            - --http-listen=0.0.0.0:7403
            - --tls-directory=/etc/epochsink/tls
            - --catalog-properties=/etc/epochsink/catalog/catalog.properties
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            - {name: EPOCHSINK_JAVA_OPTS, value: -Xmx512m -Dsun.net.inetaddr.ttl=1 -Dsun.net.inetaddr.negative.ttl=1}
          ports:
            - {name: https, containerPort: 7403}
          livenessProbe:
            httpGet: {path: /healthz, port: https, scheme: HTTPS}
            initialDelaySeconds: 20
            timeoutSeconds: 5
          readinessProbe:
            httpGet: {path: /readyz, port: https, scheme: HTTPS}
            periodSeconds: 5
            timeoutSeconds: 5
          resources:
            requests: {cpu: 500m, memory: 400Mi, ephemeral-storage: 7Gi}
            limits: {memory: 1Gi}
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          volumeMounts:
            - {name: data, mountPath: /var/lib/epochsink}
            - {name: tls, mountPath: /etc/epochsink/tls, readOnly: true}
            - {name: catalog, mountPath: /etc/epochsink/catalog, readOnly: true}
            - {name: tmp, mountPath: /tmp}
      volumes:
        # Losing a log costs only a re-read of the source. 25 full logs take 6.25 GiB.
        - {name: data, emptyDir: {}}
        - {name: tls, secret: {secretName: parcels-writer-tls, defaultMode: 0440}}
        - {name: catalog, secret: {secretName: epochsink-catalog, defaultMode: 0440}}
        - {name: tmp, emptyDir: {}}
