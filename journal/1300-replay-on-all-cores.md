# Replay on all cores

A restart of all nodes at the full load missed its 30 s ([hang-54](bugs/bug-hang-54-a-slow-restart.md)).

## Where the time went

One node had run `fences --scale 0.25` and was killed. Its start took 8.9 s on five cores of a busy machine. These are the reading thread's seconds.

| Applying rows | Checkpoints | Fences | Open files of events | Reading the log, twice |
|---|---|---|---|---|
| 4.2 | 1.3 | 0.9 | 0.6 | 0.4 |

The first guess was that reading the log twice mattered. It does not. The compilers and the rehearsal took another 11 s of CPU beside that thread.

## The design

One thread reads a slice of up to 16 MB of the log, and applies its common rows to the catalog. All cores then take the copies through it, as `Stepper` does in a running ledger, whose tables may also lag the catalog.
Events go to their files on the one thread, between passes. A copy pauses once it has its share of a slice in events, so they stay bounded and a full disk still stops it.
A step below level 6 can add any number of visits, so it is taken by one copy at a time, with the check of the heap after each. Checkpoints load in parallel, beside the fences and the events.

| `fences`, one node, five cores | Log | Before | After |
|---|---|---|---|
| Scale 0.25 | 170 MB | 8.9, 8.9, 9.3 s | 5.8, 6.0, 6.3, 6.4 s |
| Scale 0.5, which has the objects of one node among six at the full load | 390 MB | 18.6, 19.1 s | 9.3, 10.2 s |

The process used the same CPU time, and now keeps all five cores busy.

A small log gains nothing, since its time goes on cold code. Three small nodes on five overloaded cores read theirs in 3.7 to 5.8 s before, and 4.6 to 5.9 s after.

## At the full load

Six nodes and the bench shared one machine of 32 cores. All nodes were killed under the load, their files were dropped from the page cache, and they were started again. The old code did not run here, so its 29 to 73 s on six machines are no control.

| Load | First acknowledged write | Reading the log | Changes of the leader in the next 55 s |
|---|---|---|---|
| `rush` | 8.2, 5.5, 5.4 s | 3.5 to 5.8 s | 0 |
| `fences` | 16.9, 15.7, 15.4 s | 12.5 to 16.6 s | 0 |

`status` never named `recover`. With `fences`, all writes applied 55 s after the second of those restarts, but **results were still stale**, on cores that were nearly full.
A restart of 200 nodes had once left results stale for 36 s ([661](661-the-last-runs-on-many-machines.md)). That was not run again.

## Not chosen

| Option | Why not |
|---|---|
| A shorter log | It costs checkpoints in every calm second. |
| Each thread reads the whole log for its own shards | The catalog needs the steps in order, and reading would be multiplied. |
| Reading the next slice meanwhile | Reading is a twentieth of the time. |
| Rehearsing only after the replay | A node without a rehearsal read in 4.9 s against 6.2. It would then fall on the load's return, when cores are scarcer. |
