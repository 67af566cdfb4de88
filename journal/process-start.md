# Process start and memory

A writer process must join within 2 s of its launch on one core, and use at most 150 MB with one writer.

## What the launcher and the entry point do

- `Main` names commands by class name, and loads only the one that runs.
- Logback is configured in code, without its XML parser, and keys are held in JKS, without PKCS12's key derivation.
- A writer runs with C1, the serial collector, one Netty thread, two malloc arenas, and 108 of the package's 181 jars.
- gRPC uses the shaded Netty transport everywhere. OkHttp was the alternative for writers; it was not built, because Netty
  meets both targets, and a second transport would need its own TLS configuration and tests.

These were chosen together at the start, so their separate gains are not measured.

## Class data sharing

One writer pinned to one core of a machine with a load average of about 30, JDK 17, from launch until its `Align`:

| | Time in seconds | RSS in MB |
|---|---|---|
| No archive | 1.80, 2.08, 2.32 | 88 |
| The first start, which records its classes | 2.50 | 105 after 15 s |
| **Archive** | 0.98, 1.15, 1.18, 1.25 | 93, and 99 after 12 s |
| Archive, mutual TLS | 1.10, 1.33, 1.34, 1.71 | 106 |
| The first start, mutual TLS | 2.54 | 120 after 15 s |

The archive saves about 0.9 s, and is needed for the target. The first start on a machine misses it. On a nearly idle machine, launch
to `Join` took 2.11, 1.75 and 1.67 s at a first start, and 1.14, 1.06 and 1.12 s with the archive.

| Way to create the archive | Why, or why not |
|---|---|
| `-XX:ArchiveClassesAtExit` | A writer that is killed never writes one, and one that is stopped exits seconds later. |
| In the build | It needs a training run in every build, and is valid only for that JDK build. |
| **Record in the first process, dump in the background** | No process waits, and the list is that of real use. |

The background task was first a subshell of the launcher. It therefore had the JVM's arguments, and `cluster down`, which
finds processes by their arguments, left a coordinator running after a first start. It is now a script of its own.
