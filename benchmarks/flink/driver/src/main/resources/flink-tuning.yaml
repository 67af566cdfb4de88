# The tuning of Flink and of its table. --flink-config and --table-property override these values.
flink:
  pipeline.object-reuse: true
  pipeline.max-parallelism: 2000
  # The state is a few offsets, so it travels in the acknowledgement instead of in one file per subtask.
  execution.checkpointing.data-inline-threshold: 1mb
  execution.checkpointing.timeout: 10min
  restart-strategy.type: fixed-delay
  restart-strategy.fixed-delay.attempts: 2147483647
  restart-strategy.fixed-delay.delay: 100ms
  heartbeat.interval: 250
  # A killed process is detected by the first failed heartbeat call. A short timeout adds only false failures.
  heartbeat.timeout: 50000
  heartbeat.rpc-failure-threshold: 1
  # Used only by scenarios that rescale: act on new requirements at the next completed checkpoint.
  jobmanager.adaptive-scheduler.executing.cooldown-after-rescaling: 0ms
  jobmanager.adaptive-scheduler.executing.resource-stabilization-timeout: 0ms
  slot.idle.timeout: 1h
  taskmanager.cpu.cores: 4
  taskmanager.memory.task.heap.size: 2gb
  taskmanager.memory.task.off-heap.size: 256mb
  taskmanager.memory.framework.heap.size: 128mb
  taskmanager.memory.framework.off-heap.size: 128mb
  taskmanager.memory.network.min: 256mb
  taskmanager.memory.network.max: 256mb
  taskmanager.memory.managed.size: 0mb
  taskmanager.memory.jvm-metaspace.size: 256mb
  taskmanager.memory.jvm-overhead.min: 256mb
  taskmanager.memory.jvm-overhead.max: 256mb
table:
  # The default of 1 MiB is allocated for every column of every 7 KB file.
  write.parquet.page-size-bytes: 65536
  write.parquet.dict-size-bytes: 65536
  write.metadata.metrics.default: none
  write.metadata.metrics.column.event_time: full
  commit.manifest-merge.enabled: false
  commit.retry.num-retries: 1000
  commit.retry.min-wait-ms: 10
  commit.retry.max-wait-ms: 1000
