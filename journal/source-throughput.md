# Events per core of each source

`epochsink bench-sources --backlog-mib 1024` saves a backlog through one fresh writer process, and divides the events by
that process's CPU time, JIT compilation included. All figures are single runs on a shared 32-core machine at a load
average of 25 to 45, so differences under about 20% are noise. Profile shares (async-profiler) are steadier.

| Events per CPU second | 264 B, first | 264 B, after | 16 KiB, first | 16 KiB, after |
|---|---|---|---|---|
| `generator` (typed rows; includes making the events) | 199,000 | 206,000 | 3,770 | 4,060 |
| `jsonl` | 105,000 | 162,000 | 3,240 | 4,790 |
| `kafka` | 103,000 | 139,000 | 3,220 | 3,930 |

The worst gap was JSON input at half the rate of typed rows. The profile of `jsonl` at 264 B showed two causes:

| Change | Share of the process's CPU | Alone |
|---|---|---|
| Search for a line end eight bytes at a time | 6.5% to 1.1% | Under C1, 0.53 to 2.6 GB/s on 264 B lines, and 1.1 to 5.2 GB/s on 16 KiB lines |
| Match JSON field names in schema order, in the decoder | 14.0% to 10.4% | Not measured alone |

Those shares explain about 10% of the 54% between the two `jsonl` runs. The rest is other work that landed between them,
and noise.

Tried and not adopted:

- **C2** (`EPOCHSINK_JAVA_OPTS=-XX:TieredStopAtLevel=4`), run beside C1: `jsonl` 105,000 to 131,000 and `generator`
  199,000 to 239,000 at 264 B; no gain at 16 KiB. It suits a saturated process; the launcher keeps C1 for start-up time
  and memory.
- **A larger young generation** (`-Xms96m -Xmn64m`): garbage collection went from 14.4% to 10.7% for `kafka` at 16 KiB.
  That is too little for the memory that every small process would pay.

What remains is flat. At 264 B the JSON decoder is about a quarter of the CPU and no other frame exceeds 7%. At 16 KiB,
converting the string from UTF-8 and back is 10 to 14%, and the Kafka client 9%.
