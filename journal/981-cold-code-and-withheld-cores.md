# Cold code and withheld cores

Only the last section's changes were kept. All runs were on 12 cores of a shared VM, unless they say otherwise.

## Where a cold node's time goes

In `shortage` at a fifth of the load, a node optimized 5,000 methods in its first minute, for 25 to 30 s of CPU. Only a tenth were thrown away again. No package had more than a fifth of the bytes, and the wire's messages had most.
The first queries load about 320 classes, two fifths of them lambdas. One node alone, with cores to spare, was at its steady cost after 16 s and was never stale. So a cold start hurts only where the compiler and slow code together fill the machine.

## The compiler's order of work

The guess was that hot methods wait behind lukewarm ones. Each of five nodes had other flags in one run of `rush` at 0.22, and a second run moved the flags to other nodes. These are CPU seconds in the first 48 s.

| Flags | Compiler | The node's own work |
|---|---|---|
| As they are | 30, 28 | 54 (the leader), 50 |
| Profile at once, however long the queue (`Tier3DelayOn`) | 27, 28 | 49, 47 |
| Four times the thresholds for optimizing | 19, 22 | 54, 54 |
| Both | 19, 23 | 51, 62 (the leader) |
| No optimizing of the wire, the leader's code and streams | 24, 26 | 48, 50 |

Nodes differ by a tenth. Higher thresholds save 8 s of compiling and give half of it back, and leave more slow code for later. No row is clearly better.
Compiling without traps for branches not yet taken cost the index alone 5 to 16%, and did not shorten a storm.

**A rehearsal before taking work was not built.** It would move those 25 s in front of every start, where a restart of all nodes should be fresh within 15. Loading all classes in the background would save about 0.1 s once, by estimate.

## Long turns by CPU time

On 45 machines, withheld cores made turns look long, so all actors left the shared thread and waited for more cores ([961](961-where-the-time-goes-on-45-machines.md)).
The commit "Measure an actor's long turns in CPU time" excused such waits, and the next one undid it. Three nodes ran `rush` at 0.15, while every running thread lost 30% of its time in gaps of 10 ms. One run each:

| | Server cores | p50, ms | p99 | Ack p99 |
|---|---|---|---|---|
| By the clock | 3.8 | 24 | 113 | 70 |
| By CPU time | 3.3 | 32 | 200 | 146 |

On one thread the stages' gaps add up, and on several they overlap. These gaps do not make waking an idle core dear, as a real host does, so the result may differ there.

## A hiccup that the list of late writes made long

Every turn of over 90 ms was logged with its stacks, in a cold `shortage` at 0.35 on three nodes. The worst second began with a pause of 85 ms. Writes then failed over, and their first gateway listed them as late.
That code had never run. The gateway's turn took 289 ms, enough for a seal, and the ledgers and all query threads then took 150 to 220 ms each for the spots. The p99 reached 1.3 s.

A list held 50,000 writes and took a quarter of that in one turn. It now holds 20,000, and takes 5,200 in a turn. Half of that was too slow for 20,000 at once in `LocalStalenessTest`. The writes that one gateway has under way at the full load are no longer listed at all.
The Java client likewise counted only the writes that were due to be named, so the first of a general stall seemed few. It now counts those of the next 100 ms too. Neither change was timed alone.
