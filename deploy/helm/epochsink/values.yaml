image: epochsink:0.6.0
# Of every pod, such as one that is bound to an IAM role.
serviceAccountName: default

# The names of existing secrets; docs/deployment.md creates them.
secrets:
  # Has catalog.properties.
  catalog: epochsink-catalog
  # The same for writers and compactors, without the catalog's credential. If empty, they use `catalog`.
  storage: ""
  # Has kafka.properties. Optional.
  kafka: ""
  coordinatorTls: epochsink-coordinator-tls
  writerTls: epochsink-writer-tls
  compactorTls: epochsink-compactor-tls
  adminTls: epochsink-admin-tls

# No process has a CPU limit, because throttling pauses it, which others take for a failure.
coordinators:
  # Fixed at the first install. Afterwards, change it only together with `node add` or `node remove`.
  replicas: 5
  storage: 10Gi
  storageClassName: ""
  javaOptions: ""
  resources:
    requests: {cpu: "2", memory: 2560Mi}
    limits: {memory: 2560Mi}

# The pods have no volume with source files, so they serve no jsonl job.
writers:
  pool: main
  # Values of the nodes' label topology.kubernetes.io/zone. Each gets `replicas` processes that know their zone.
  zones: []
  # null leaves the number to an autoscaler.
  replicas: 3
  # The CPU request, and the capacity that a process offers to the pool.
  cores: 2
  javaOptions: -Xmx1g
  resources:
    requests: {memory: 1536Mi, ephemeral-storage: 8Gi}
    limits: {memory: 1536Mi}

compactors:
  replicas: 2
  threads: 3
  javaOptions: ""
  resources:
    requests: {cpu: "2", memory: 3Gi, ephemeral-storage: 4Gi}
    limits: {memory: 3Gi}

# The text of job files, as from `--set-file jobs.NAME=FILE`. Each install or upgrade submits or updates them, and deletes none.
jobs: {}
