# Rounds on a fixed beat

## The problem

Gateways gathered for 14 ms after each cut, so a round was the gathering and the commit in turn: 20 ms on five nodes, and 31 on 200 machines.

## Keeping gateways in step

| Option | |
|---|---|
| Multiples on the wall clock | Clocks may be seconds apart. |
| Snapshot time | It is slewed by up to 5%, or 0.4 ms a round. |
| "Next round in so long", with each cut | A cut that waited for half a round looks like one that came early. |
| The cutter's own clock in each cut, and the least difference seen | Chosen. Delays only make it later. It creeps up by a 64th, for drift. |

The round no longer depends on the load: a round costs the same whatever it carries, and a quiet gateway sends at once anyway. With many hosts, the cost goes with
hosts over length and the wait with the length, so the length is a square root. 8 ms was chosen from the budget of 30 ms. No other length was measured on five nodes.

## When to cut

1. **At the round's end, if it is not complete** (`49a07e2`). A round whose syncs took just over 8 ms then waited for the end of the next. At the full load on a slow
   machine, the median from a round's start to its cut was 7.4 ms, which is that deadline.
2. **When the newest round of which anything is ready is complete** (`4f48fb7`), however long that takes. What is ready waits one round at most. A read barrier gets two, or the
   one-shot queries of every round would bring the first rule back. `CutterTest` holds acks to a round and the syncs, for disks of 1 to 20 ms.

## Where the time went

A throwaway build logged the start and end of every turn on all five nodes, which share a clock. That found more than any profile.

- Every ledger node waited out its 2 ms for gateways' batches, in nearly every round. Requests come unevenly: only a tenth of the rounds had all five batches. A gateway now says when it has none
  (`a98f0d1`). At `--scale 0.6` the median to the cut fell from 4.9 to 3.3 ms, in one run each on a busy machine.
- All five voters wrote their snapshots at the same entry, which stopped the cuts for 11 to 14 ms every 4 s. They now take turns, and the leader publishes first. The leader at first kept eight times
  as many entries, which broke the test that bounds the log.
- A host's report of its dearest queries took 8 to 9 ms every 2 s.

`rush` at the full load, on five nodes of one 32-core VM that ran nothing else. One run, with that logging on:

| ms | Gather | Sync | Committed | Applied | Fed | Indexed | Published | Freshness |
|---|---|---|---|---|---|---|---|---|
| p50 | 3.6 | 5.4 | 1.7 | 3.4 | 4.5 | 7.2 | 8.8 | 23.8 |
| p99 | 9.9 | 9.3 | 5.9 | 9.0 | 15.5 | 19.9 | 19.3 | 75 |

From "Committed" on, those are ages of the snapshot. Of the sync's 5.4 ms, the log's write is 3.0 (6.5 at p99), since five nodes put 2.7 MB on one disk at the same moment.
About 6 ms are outside the servers' stages: in the client and the public port. So a p99 of 30 ms is missed. The best quiet run had 42, and half the load had 30.6.

## Not built

- **Entries for only a majority of the voters,** with the rest served by the heartbeat. A small sync costs 220 to 265 µs of CPU and three sleeps, whether it appends, overwrites, or
  bypasses the cache (170 to 230). So it would save about 0.08 cores by calculation, and cost 2 ms whenever a chosen voter pauses.
- **All nodes collecting at the same moment.** Their pauses would then overlap, but the JVM offers no way to ask for a young collection alone.
