# Heartbeats only where they detect something

## Problem

Each writer process exchanged a heartbeat every 300 ms with each of five nodes, although only the owners of its jobs act on its loss.
With a fifth of `fleet-real` (180 processes), gRPC and the session loop were 29% of a writer's CPU time, and the network thread of
each coordinator used 0.2 cores.

## Options

| Option | Result |
|---|---|
| Connect only to the owner | Not built. A failover would add a connection and a handshake of every process to the stall. |
| A slower interval that each side announces | Not built. It needs a field in both directions, and the two rates can disagree. |
| The node pauses the stream for 6 s, and any batch ends the pause | Chosen. A new owner's `JobOwner` is such a batch, so it detects a loss as quickly as before. |
| A fixed HTTP/2 window in the client | Chosen too. The adaptive window sends pings in reply to data. |

A stream can fail during a pause without either side noticing. So a writer ends all its pauses when any stream closes, because a job
may move then. Processes of a pool are never paused: the placing node must notice their loss, and they send an offer every second anyway.

*Wrong guess:* the first version kept the silence from before the pause. The node then took the process for a late one, and tripled its timeout.

## Result

`bench steady --duration 25s --set warmup=8s --set writer_processes=40 --set coordinators=5`, three alternating runs on a quiet 32-core machine.
The pauses and the fixed window were measured only together.

| Cores | Before | After |
|---|---|---|
| Writers | 2.32, 2.48, 2.44 | 1.92, 1.99, 2.00 |
| Coordinators | 1.13, 1.20, 1.11 | 0.92, 0.99, 0.96 |
