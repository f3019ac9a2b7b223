# Turns for callers

## The problem

[1130](1130-work-whose-size-a-caller-chooses.md) ended the crashes, and left open why a bystander is late beside heavy calls (K25). So `benchmarks/every-route` was run with logs of pauses, each thread's time on a core and in wait for one, profiles, and heap dumps.
Three nodes of 512 MB shared five cores with the callers, on a busy machine. Most figures are of one run.

| What made the bystander late | Cases | Seen as |
|---|---|---|
| A thread for each request | Writes, changes of fences, large watches | 50 to 300 workers. The actors waited two to three times as long as they ran. |
| All large one-shot queries started at once | `Ask` | Waits of 1.3 s. In the simulation a small query waited behind 800 large ones. |
| Full collections | Nearly all heavy cases | Up to seven of 150 to 450 ms in 9 s. After 180 ms of silence the leader seals the gateway's log, and a write that came meanwhile is refused. |
| One line for all spaces' live writes | Floods of writes | Every cut waits for the oldest live write of any space, and the seal refuses those of all. |

## What was built

**Workers take turns.** As many tasks run as the node has cores. The others wait without a thread, in a line for each space and kind: live writes, results and other calls. Long bodies and answers give way after each piece, and whoever waits for a reader or a disk ends its turn.
1130 had rejected this, since writes wait on workers too. A line of their own answers that. It replaces the turns for long answers, and large inputs now wait space by space too.

| Case | Workers' threads | Bystander before | After |
|---|---|---|---|
| `watch-nearest` | 50, then 20 | 964 ms, 36 stale lines | 417 ms, none |
| `changeFences` | 42, then 11 | 462 ms, 10 stale lines | 240 ms, 2 |

A task that waits keeps its exchange's bytes counted. The first version did not.

**One-shot queries have shares.** A space has about 65,000 members of large ones under way at each actor, and those with k under 16 wait for none. A space with few queries passes the gateway's limits on their number, and on their memory.

**Cost.** A large body or answer changes threads once for each piece while others wait. One space gets at most about 650 queries with k = 100 under way at each actor, which over a link of 100 ms is 6,500 a second. `rush` was not timed.

## What failed

- **Marking earlier,** from 35% of the heap. The full collections stayed. What a flood holds outlives a young collection, so up to 500 MB a second become old, and a marking takes 200 to 500 ms.
- **A brake.** When the heap would be full within 2 s, crowds and large inputs waited for a marking, and first results got a 32nd of their pace. Full collections fell from six to one beside readers of members, and from seven to three beside large watches. No case came to hold, since the loops and actors went on promoting.
  Two cases got far worse, and a node ended, probably because waiting tasks were not yet counted. It was not tried again, and was never committed.

## What is left

The benchmark still exits with 1. Only about twenty of its heaviest cases were run. Writes, `Ask`, batches of circles, city-wide watches, changes of fences and at times members still fail. No node ended with what was built.

| Id | Why it is open | Test |
|---|---|---|
| K25, full collections | The shares of callers and queries may fill 80% of the heap, and a collector needs more room than that at these rates. Smaller shares would lower documented limits. | Only real collectors show it, so the benchmark |
| K25, live writes | Cuts would need the time up to which each space is complete, and a seal would have to spare the other spaces. That changes the proof of freshness, which there was no time to check. A fair line alone gains little, since the seal refuses all that wait. | `FloodedGatewayTest` |
| K192 | Three nodes on five cores answered 299 reads of 14,000 members in 45 s, so a fair turn among 120 callers takes 18 s. 47 were refused after 3 s, and 11 after 30. Fewer reads under way would order them, but small fences would wait behind large ones. Not tried. | None. A simulation of the crowd took 98 s. |
| K74 | A search by road costs a host far more than its k says. A window that restrained it on one core would cap large clusters. It needs hosts that give one-shot searches only spare time. Not tried. | None. The simulation prices searches by the same estimates, and has no shortage of cores. |
| K18 | One object's 20,000 events must be judged over several steps, which changes what a step does. Not tried. | `BoundedStepsTest` |
| K154 | What a step refuses cannot depend on one node's disk, so the cuts would have to carry it. Not tried. | `ThinningTest` |
| K137 | A list would have to judge the objects that the scan has not reached. Not tried. | `MovingFencesTest` |
| K55 | To believe less than the heap's reading is unsafe, and to mark at lower readings only moves the threshold. | `HeapWatchTest` |
| K36, K48 | Each was seen once, and there was no time to repeat it. | None, since the causes are not known |
| K22 | A new connection may hold a write, so its wait counts. [Crowds are accepted sooner now](bugs/bug-K122-a-crowd-of-streams.md). | `FloodTest`, `ListenerTest` |
| K23 | A reserve for small spaces, as for one-shot queries, would change what a step does, and how large an image's parts get. Not tried. | `RoomForFencesTest` |
