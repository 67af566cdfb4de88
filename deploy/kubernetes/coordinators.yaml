# Five coordinator nodes. docs/deployment.md lists the secrets that they need.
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
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: epochsink-coordinator
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: epochsink-coordinator}
---
apiVersion: apps/v1
kind: StatefulSet
metadata:
  name: coordinator
spec:
  serviceName: epochsink
  replicas: 5
  # The first start needs every voter. Updates still replace one pod at a time.
  podManagementPolicy: Parallel
  minReadySeconds: 10
  selector:
    matchLabels: {app.kubernetes.io/name: epochsink-coordinator}
  template:
    metadata:
      labels: {app.kubernetes.io/name: epochsink-coordinator}
    spec:
      enableServiceLinks: false
      securityContext: {runAsNonRoot: true, fsGroup: 10001, seccompProfile: {type: RuntimeDefault}}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app.kubernetes.io/name: epochsink-coordinator}
      containers:
        - name: coordinator
          image: epochsink:0.3.0
          args:
            - coordinator
            - --id=$(POD_NAME)
            - --data-directory=/var/lib/epochsink/data
            - --listen=0.0.0.0:7401
            - --advertise=$(POD_NAME).epochsink:7401
            - --raft-listen=0.0.0.0:7402
            - --http-listen=0.0.0.0:7403
            - --peers=coordinator-0=coordinator-0.epochsink:7402
            - --peers=coordinator-1=coordinator-1.epochsink:7402
            - --peers=coordinator-2=coordinator-2.epochsink:7402
            - --peers=coordinator-3=coordinator-3.epochsink:7402
            - --peers=coordinator-4=coordinator-4.epochsink:7402
            - --bootstrap
            - --tls-directory=/etc/epochsink/tls
            - --catalog-properties=/etc/epochsink/catalog/catalog.properties
          env:
            - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
            # A replaced pod has a new IP address, and the JVM would keep the old one for 30 s.
            - {name: EPOCHSINK_JAVA_OPTS, value: -Dsun.net.inetaddr.ttl=1 -Dsun.net.inetaddr.negative.ttl=1}
          ports:
            - {name: https, containerPort: 7403}
          startupProbe:
            httpGet: {path: /healthz, port: https, scheme: HTTPS}
            periodSeconds: 2
            failureThreshold: 60
          livenessProbe:
            httpGet: {path: /healthz, port: https, scheme: HTTPS}
            timeoutSeconds: 6
          readinessProbe:
            httpGet: {path: /readyz, port: https, scheme: HTTPS}
            periodSeconds: 2
          resources:
            # No CPU limit: throttling pauses the process, which other nodes take for a failure.
            requests: {cpu: "2", memory: 2560Mi}
            limits: {memory: 2560Mi}
          securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
          volumeMounts:
            - {name: data, mountPath: /var/lib/epochsink}
            - {name: tls, mountPath: /etc/epochsink/tls, readOnly: true}
            - {name: catalog, mountPath: /etc/epochsink/catalog, readOnly: true}
            - {name: tmp, mountPath: /tmp}
      volumes:
        - {name: tls, secret: {secretName: epochsink-coordinator-tls, defaultMode: 0440}}
        - {name: catalog, secret: {secretName: epochsink-catalog, defaultMode: 0440}}
        - {name: tmp, emptyDir: {}}
  volumeClaimTemplates:
    - metadata:
        name: data
      spec:
        accessModes: [ReadWriteOnce]
        resources:
          requests: {storage: 10Gi}
