# Several actors for a gateway's queries

## The problem

One thread had all of a gateway's plans. In `mixed` 53525 it would have needed 1.5 cores at the full load, so that draw could not pass, whatever else idled.

## Options

| Option | |
|---|---|
| Split each stream over the actors, and join their progress | No client would have to change. But a progress says which queries are exact at one snapshot, and actors choose their snapshots by their own hosts. Unjoined, each progress would call three quarters of the stream behind, which is the client's dearest case. Joined, it needs a lock and a timer on the promise's path, and a stream in order needs a common snapshot. Not built. |
| One actor that forks in each turn | The entries of a host's frame would be sorted by one thread first, and all would wait at a barrier, as hosts did. Not built. |
| Actors that share nothing, each with whole streams | Chosen. One stream is still one thread, so the Java client keeps at most 16,000 queries on one. |

A node runs two actors for every three cores. They stay on the shared thread until they need more, and there share their packets to the hosts and their wake-ups of the public loops.

## Who tells them

An actor that misses a reason for staleness calls old results fresh. If the first actor passed such news on, its own backlog would delay it for all. If senders addressed all eight slots, warnings between small nodes would
grow eightfold just when the cuts stop. So the platform copies whatever reaches the first slot, unless it is an answer to that actor. The rule names the exceptions, so the lists of late writes, which came later, needed no change.

The planted bug `QUERY_ACTOR_MISSES_FAILED_WRITES` failed 6 of the seeds 0 to 14. `QueryActorsTest` withholds a warning.

## Limits

Rooms and counts are the node's. Buffers that change with each result are settled once a turn: an actor may have what the others leave, and always an even share. When a room is overdrawn, the actor that holds most ends its largest.

Four things were multiplied by mistake at first: the pace of first results, the starts that a host may owe, the copies of the late writes, and the learning of how far to reach. Scouts, and a host's window for each session, still are.

## Measured

One node on 11 cores of a busy machine, `mixed --seed 53525 --scale 0.15`, four streams, one run: the actors were 20 to 24% busy each, 1.2% was stale, and none of 24,730 answers was wrong.
That draw still did not pass at the full load: see [832](832-what-late-hosts-and-late-writes-made-a-gateway-do.md).

Fetching a plan's backlog and search ahead of its turn took `ManyHostsBenchmark 14 16 14` from 0.82, 0.66 and 0.63 cores to 0.60, 0.64 and 0.60, in pairs that ran side by side. Call it 5%. The rest of that profile is flat, and mostly cache misses.
