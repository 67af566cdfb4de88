{{- define "epochsink.coordinators" -}}
{{- range $index := until (int .Values.coordinators.replicas) -}}
{{ if $index }},{{ end }}coordinator-{{ $index }}.epochsink:7401
{{- end -}}
{{- end -}}

{{/* Takes a role. */}}
{{- define "epochsink.disruptionBudget" -}}
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata:
  name: epochsink-{{ . }}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: epochsink-{{ . }}}
{{- end -}}

{{/*
A pod's spec, which ends inside its only container. It takes root, role, tlsSecret and javaOptions, and the optional
catalogSecret, kafkaSecret, hasVolumeClaim and jobsConfigMap.
*/}}
{{- define "epochsink.pod" -}}
serviceAccountName: {{ .root.Values.serviceAccountName | quote }}
enableServiceLinks: false
securityContext: {runAsNonRoot: true, fsGroup: 10001, seccompProfile: {type: RuntimeDefault}}
topologySpreadConstraints:
  - topologyKey: topology.kubernetes.io/zone
    maxSkew: 1
    whenUnsatisfiable: ScheduleAnyway
    labelSelector:
      matchLabels: {app.kubernetes.io/name: epochsink-{{ .role }}}
volumes:
  - {name: tmp, emptyDir: {}}
  {{- if not .hasVolumeClaim }}
  - {name: data, emptyDir: {}}
  {{- end }}
  {{- $secrets := dict "tls" .tlsSecret "catalog" .catalogSecret "kafka" .kafkaSecret }}
  {{- range $name, $secret := $secrets }}
  {{- if $secret }}
  - {name: {{ $name }}, secret: {secretName: {{ $secret | quote }}, defaultMode: 0440}}
  {{- end }}
  {{- end }}
  {{- with .jobsConfigMap }}
  - {name: jobs, configMap: {name: {{ . }}}}
  {{- end }}
containers:
  - name: {{ .role }}
    image: {{ .root.Values.image | quote }}
    securityContext: {allowPrivilegeEscalation: false, readOnlyRootFilesystem: true, capabilities: {drop: [ALL]}}
    env:
      - {name: POD_NAME, valueFrom: {fieldRef: {fieldPath: metadata.name}}}
      - {name: EPOCHSINK_TLS_DIRECTORY, value: /etc/epochsink/tls}
      - {name: EPOCHSINK_COORDINATORS, value: {{ include "epochsink.coordinators" .root | quote }}}
      {{- /* A replaced pod has a new IP address, and the JVM would keep the old one for 30 s. */}}
      - name: EPOCHSINK_JAVA_OPTS
        value: {{ print "-Dsun.net.inetaddr.ttl=1 -Dsun.net.inetaddr.negative.ttl=1 " .javaOptions | quote }}
    volumeMounts:
      - {name: tmp, mountPath: /tmp}
      - {name: data, mountPath: /var/lib/epochsink}
      {{- range $name, $source := set $secrets "jobs" .jobsConfigMap }}
      {{- if $source }}
      - {name: {{ $name }}, mountPath: /etc/epochsink/{{ $name }}, readOnly: true}
      {{- end }}
      {{- end }}
{{- end -}}

{{- define "epochsink.probes" -}}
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
  timeoutSeconds: 5
{{- end -}}
