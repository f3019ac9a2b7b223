# Work whose size a caller chooses

## The problem

Five crashes and a hang of 0.8.0 needed only valid calls ([51](bugs/bug-crash-51-readers-of-members.md), [52](bugs/bug-crash-52-fences-at-a-place.md), [53](bugs/bug-crash-53-verdicts-of-a-batch.md), [54](bugs/bug-crash-54-answered-batches.md), [55](bugs/bug-crash-55-large-watches.md), [hang-55](bugs/bug-hang-55-list-of-watches.md)).
Limits counted calls, and an actor did a call's work in the turn in which it came. A late answer was asked for again. An ended call gave its bytes back while they were still on the heap.

## The design

| Rule | Mechanism |
|---|---|
| Every turn is bounded | `Sidework`, one for each ledger and each actor for queries. A turn does about 1 ms of it, an equal rest follows, and spaces take turns. Members, pages of fences, events and lists of watches go through it. |
| Being slow makes no more work | A ledger keeps one ask for each reader, and a new one replaces it. A gateway asks another copy only if the first has answered nothing that was ahead in the line. |
| Work for a caller who has gone is dropped | `LookupLine` lets 64 reads of a space go to the ledger. The rest wait at the gateway, which knows who has gone. |
| Bytes are charged until they are free | Eviction only marks an account. Its holder closes it, and a thread that still works on it pins it. One that lingers for 5 s in a shortage loses its connection. |
| Callers get only spare threads | Long answers take turns, piece by piece, at as many cores as the port has threads. |

Work is counted in the nanoseconds that it should take, and not measured. So the simulation slices as a real node does, and a test needs no clock. Only the rest after a slice heeds the clock, so a wrong estimate makes a slice longer, and still leaves half the thread.

## What was rejected

These were reasoned about, and not built.

- **A bucket of time that lets a job run at once.** It saves a turn. But it refills while the work runs, so an estimate that is too low by half makes the turn endless again.
- **No window at the gateway, and dropping old asks at the ledger.** The ledger cannot know who has gone, and under a lasting queue it serves only asks that are about to be given up.
- **First come, first served for pages.** With 900 readers of 30 pages each, every one would time out half way. Further pages go first, so a refusal comes at the start.
- **Slicing a batch's verdicts.** 90 million tests take 16 s however they are cut, and the answers would then be stale anyway. They have a budget instead.
- **A turn for every task on a worker.** Writes wait on workers too, and some tasks hold locks. Only the making of long answers takes turns.

## The tests for the kind

`EveryRouteTest` counts a turn's work in the bytes that it allocates. That needs no clock and no counters in the code, and so it sees work that nobody thought of. It misses loops that allocate nothing, such as crash-53's.
With the six bugs fixed, it found three more long turns:

| Call | Allocated in one turn | Now |
|---|---|---|
| 256 readers of events | 65 MB at a ledger, 50 MB at the gateway | Under 10 |
| A region that takes over 50 watches with 10,000 excluded ids | 52 MB at a host | Under 10, since a start is weighed by the query's own bytes |
| Five batches of 10,000 | 38 MB at the gateway | 22. A turn answers one large batch, and the reader's thread assembles the answers. |

The bound of 40 MiB is loose: such a turn still takes tens of milliseconds. What is left there is the hosts' frames, which their windows bound.

`benchmarks/every-route` ran on three nodes of 512 MB that shared four cores with the callers, and at times with a build. It had 600 callers for 5 or 6 s, and not the 1,000 for 8 s that it has by default. It found [two more ways to end a node](bugs/bug-crash-58-requests-and-lists.md).
Bodies of 16 MiB to `/v1/waiting/writes`, which were suspected, ended none: 66 callers got 8 answers and 92 refusals, and the heaps fell back.

The cost to `rush` is not known. At a scale of 0.04, three nodes and the bench overloaded the four cores at hand with either build. In two runs each, the median freshness was 1.9 and 2.9 s with 0.8.0, and 2.5 and 1.2 s with these fixes and others. No answer was wrong.

## What is left

No node ended in the last run of any case. But the benchmark does not hold, and some light cases of gRPC and of spaces have never been run in it.

| Calls | The bystander |
|---|---|
| Reads of objects, fences, forwarders and maps, lists of watches, exports, large areas | Waited under 500 ms. It was stale for a few lines beside large areas. |
| Floods of writes, of fences or of `Ask`, the largest batches and watches, 100,000 members, the list of 4,000 spaces over HTTP | Waited for over 500 ms, or had a write end as `unknown` |

How much of that is the shortage of cores was not measured. These causes are known from the code, and were not mended:

- Writes, changes of fences and one-shot queries wait in one line for all spaces (K25). A body that has reached the kernel is applied after its caller has hung up, so 500 bodies of 20,000 fences keep the callers' memory full for minutes.
- Each request that leaves the event loop starts a thread. Only parsing and long answers take turns.
- The leader makes a status for each call.
- A step copies the page table of a shard's visits for each different large fence that is read in it.
