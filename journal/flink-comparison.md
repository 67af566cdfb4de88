# Flink as the peer

A comparison counts only if Flink runs against the same store, events and checker, and is tuned. `benchmarks/compare`
does that; benchmarks/README.md describes the set-up.

## Figures

Flink 2.1.1 and Iceberg 1.12.0 at commit 5ab3b2b, on a 32-core AMD EPYC virtual machine. Two runs shared the machine,
each pinned to 16 cores together with its simulator. Each is one run of 100 s, of which the first 25 s are warm-up, with
400 writers in 8 task managers and 33,000 events/s unless stated. Times are in seconds. The scenarios were given as
overrides of `steady`, for example:

```sh
benchmarks/compare steady --systems flink --duration 100s --set warmup=25s --set start_delay=1s \
  --set drain_timeout=40s --set store.mode=serialized
```

| Scenario | Seed | Freshness p50 / p99 | Stall median / worst | Cores | Commit requests |
|---|---|---|---|---|---|
| steady, `IcebergSink` (a) | 1 | 2.35 / 5.05 | | 9.09 | 86 |
| steady (a) | 1 | 2.09 / 5.12 | | 7.76 | 97 |
| steady (a) | 2 | 1.53 / 4.24 | | 6.27 | 102 |
| steady | 3 | 1.29 / 2.41 | | 5.14 | 101 |
| steady, one task manager (a) | 1 | 1.26 / 3.65 | | 3.19 | 108 |
| steady, serialized | 1 | 1.44 / 5.04 | | 5.62 | 103 |
| slow store | 1 | 6.97 / 21.82 | | 3.93 | 39 |
| slow store | 2 | 6.17 / 15.16 | | 3.83 | 37 |
| shared table, 60 jobs of 7 writers (b) | 1 | 21.35 / 83.17 | | 5.39 | 9,369 |
| shared table, serialized (b) | 1 | 102.83 / 139.59 | | 2.34 | 427 |
| writer crash, 5 kills | 1 | 4.33 / 14.21 | 8.09 / 12.98 | 10.22 | 59 |
| rescale between 400 and 250, 7 times | 1 | 1.57 / 6.88 | 2.43 / 3.27 | 6.62 | 83 |

No run had a duplicate, a gap or a wrong value.

(a) The host was contended: the virtual CPUs waited 550 s in total during the first two runs and 200 s during the other
two, against at most 10 s for the other pairs. These rows overstate Flink's latency. With one job, the two store modes
behave alike for Flink, so the serialized row is a cleaner figure for seed 1.

(b) 74,278 and 3,291,400 of about 3.3 million events were still unsaved 40 s after the load ended. They count at their
age then, so these figures are lower bounds. In serialized mode each successful commit invalidates the calls that are
queued behind it, and the table almost stops.

A p99 over 75 s follows one or two latency draws, so compare it only with a run of the same seed and length. A run this
short also includes JIT compilation, in each of nine JVMs.

## Decisions

- **Real processes, not a MiniCluster.** A writer crash is then a real `kill -9`. The price is visible above: one task
  manager uses about half the CPU of eight. The default keeps the process count equal to epochsink's, and the
  single-process run is the one to beat where no crash is involved.
- **`FlinkSink` is the default.** In the one paired run it had a lower median and used 1.3 fewer cores than
  `IcebergSink`, at the same p99. `IcebergSink` runs 400 committer subtasks, of which one has work. That run was
  contended, so the evidence is weak.
- **The generator is an operator, not a source.** A source that polls every T adds T/2 to freshness, and a small T costs
  400 threads' wake-ups. An operator can emit just before the checkpoint barrier.
- **The heartbeat timeout stays at 50 s.** The first choice, 3 s, expired while 400 subtasks were being deployed on a
  busy machine, and the job restarted in a loop. A killed process is detected by a failed heartbeat call anyway: in a
  small trial the job was restoring within 0.2 s of the lost connection.
- **The load starts on a signal.** A fixed start time either charged deployment (13 s for 8 writers on a busy machine)
  to freshness or wasted time.

## Not tried

- Other commit retry delays for the shared table. The 10 ms to 1 s backoff is a guess, and is probably too short for
  the serialized store.
- More than one concurrent checkpoint, and fewer than 400 subtasks.
- A warm standby. The standby task manager has not loaded the job's classes, which probably accounts for much of the
  difference between the crash stall and the rescale stall.
