# Applying a directory of job files

Twelve job files that differ in two lines needed twelve `job update` commands, each with a JVM start. A dry run named the changed fields of the
spec, such as `source`, and showed no value.

## Shared defaults

| Option | Verdict |
|---|---|
| A file `defaults.yaml` that only `apply` reads | Rejected. `job update`, `job validate` and `cluster up` would give the same file another meaning. |
| The same file, read by every command | Rejected. An existing directory with a file of that name would change its jobs. |
| YAML anchors in one file for all jobs | Rejected. YAML 1.2 has no merge key, and one file for 1,000 jobs is hard to review. |
| A key `defaults` in the job file | **Chosen.** One file has one meaning in every command. Values merge as in RFC 7396, and keep their file and line for errors. |

A key without a value is null in YAML. It stays an error, because a forgotten value would otherwise remove a default such as `event_time_column`.

## Pruning

`--prune` deletes every job without a file. Limiting it to the tables that the directory names was considered: with a table for each job,
removing a file would then never delete its job. So the switch is off by default, and these rules bound a mistake:

- A directory without a job is refused, and subdirectories are read.
- A defaults file cannot have a `name`. Otherwise a job file that another used as its defaults would not count as a job, and be pruned.
- Deletions come last, and only if every update and submission succeeded. A renamed job repeats its predecessor's input, so it is refused before that one is deleted.
- A deleted job keeps its rows and position, and is not retired, so the table's source time does not pass its unread records.

## Many jobs

A submission listed all jobs up to three times, which made a batch quadratic. It now asks for its own job. Sixteen jobs are in flight, since each waits for
a catalog commit. The first job of each table goes first, so that no race decides whose definition creates the table.
