# The checker reported duplicates when a JSON Lines job started late

**Found by** a run of `chaos-jsonl` with seed 86021 on overloaded cores: 145 violations, among them extra and missing rows in every slice. The product was right.

**Cause.** The checker takes file N for slice N. A job numbers new files by size, largest first, and then by name. The harness gave each file one line, but appended more from the start
of the load. Here the jobs listed their files 43 s later, and the Raft log had them in the order 43, 44, 32, 40.

**Wrong guesses.** A regression in the handling of empty files; an order by modification time.

**Fix.** The producers of files start once each job has all its slices.

**Test.** None in CI, which runs no scenario with files. `bench chaos-jsonl --set start_delay=0s` starts the jobs late; such a run, of one job and without faults, had no violation after the fix.
