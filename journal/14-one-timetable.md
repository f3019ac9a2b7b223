# One timetable for a write's stages

## The problem

A send or a sync costs much the same whatever it holds, so each of three stages gathered work on a timer of its own: the gateway for 3 ms, the primary for 4 and the log for 4.
A request touches all 64 shards, so it met nearly the longest wait at each. Shorter timers would cost more calls, and longer ones more delay.

## Options

| Option | |
|---|---|
| Three free timers (`d642efd`) | Up to 11 ms of waiting |
| Timers that start at each cut. Not built. | The cuts' pace changes, and a ledger is busiest just after one. |
| Turns on the wall clock (`809e03c`): send every 8 ms, ship 1.5 ms later, sync 1.5 ms after that | The same 11 ms at most and 7 on average, by calculation, with fewer and larger batches |

The last was kept. Nothing rests on the clocks agreeing: shipping and syncing have a turn every 4 ms, and take it if there is work.

## Measured

Five nodes on one machine at the full load, one run each. Other code changed between them too.

| | Free timers | Timetable |
|---|---|---|
| Syncs a second on one node | Up to 250, by the timer | 145 |
| Routers, cores | 0.74 | 0.51 |
| Logs, cores | 0.59 | 0.45 |

The ack was not compared: the run with free timers had stalls from a profiler. With the timetable its median is 27 to 28 ms in the client.
On machines whose clocks differ by over a millisecond, expect about 2.5 ms more than with the free timers, by calculation.

## What failed

The first version saved little. Primaries now apply in small slices, so that they do not miss their turn, and the answers to the gateways went out after each slice: five messages for one.
A profile showed those sends as 4.8% of the ledger's time. They now wait until the last primary has applied.

Checkpoints were suspected of holding up the log's syncs. A trial of the disk alone, with five logs, gave a p99 of 3.0 ms without checkpoints, 6.4 with, and 4.0 to 4.9 if they are synced in pieces or overwrite a file. That was too little to change them.
