extends: chaos
description: The random faults from Kafka to MinIO with mutual TLS. It needs the program minio on the PATH.
start_delay: 12s
cluster: {security: true}
load: {source: kafka, new_key_fraction: 0.002}
store: {storage: minio}
