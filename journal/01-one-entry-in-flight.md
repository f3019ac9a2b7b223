# The sequencer: one entry in flight, worked out in full

## Problem

A failover is safe only if the new primary holds the cut just before it in the Raft log. A read is safe only if the leader still leads. Both are races when entries are pipelined and the state machine decides things while it applies them.

## Options

| Option | Cost |
|---|---|
| Pipeline commands, and check each when it is applied | Every voter needs the copies' reports, so reports go through Raft. |
| One entry in flight, holding the finished result and its number. Any other order makes it void. | The pace cannot be quicker than a commit. |

Only the second was built. A commit takes 1.9 ms on three local nodes and the quickest pace is 10 ms, so the limit is far away. It also makes each entry a read barrier for all heartbeats before it, with no second round.

## Steps

A copy must know at which snapshot each entry of its log was committed, and cuts can be lost. Each cut therefore repeats a shard's recent *steps* (snapshot, length) until the copies report that they have them on disk. A lost cut needs no repair.

## What failed

- **A storm of failovers.** A primary whose own disk is stuck lets the steps pile up while its backups commit, so a shard with over 150 steps got a new primary. But a shard stands still in the entry that reconfigures it. The steps never went away, and the shard failed over in every entry: 5,746 times for one shard in one run. Every run at half the load or more that had one long stall collapsed for good. For twenty minutes that was blamed on a busy machine. Piled-up steps now count as lack of progress, which has its own timer.
- **The lease counted from the last cut.** The leader goes on cutting for 400 ms after it last heard a majority, so stranded voters served for 1.25 s. The simulation found it. The lease now counts from the last contact with a majority.
- **Snapshot time jumped** when most voters' clocks did. That ended claim keys early, and a retry could apply twice. It now only slews while the cluster runs.
