# The baseline

Later versions are measured against the tag `baseline`, commit c583717cec0edb09691d56b9eec4ab731e6feded. It is the first on which `bench steady` passed:
one commit call at a time, no polling, no warm-up, and maintenance off.

`./epochsink bench steady --duration 150s --seed 1` on 8 cores, beside the version of 20 minutes later on another such
machine:

| | Baseline | With hedging, polling and maintenance |
|---|---|---|
| Freshness p50 / p99 (s) | 1.06 / 2.42 | 0.81 / 1.50 |
| Close to saved p99 (s) | 2.05 | 0.84 |
| Overhead p50 / p99 (ms) | 174 / 547 | 100 / 327 |
| Cores, coordinators and writers | 1.24 and 0.96 | 1.13 and 0.70 |
| Commit requests for about 150 epochs | 153 | 240 |
| Live files | 59,608 | 406 |
| Violations | 0 | 0 |

journal/commit-scheduling.md separates the gains of hedging and polling. docs/performance.md has the alternating runs of
the baseline and the current version.
