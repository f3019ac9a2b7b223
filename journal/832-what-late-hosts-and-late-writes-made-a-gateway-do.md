# What late hosts and late writes made a gateway do

With several actors, `mixed` 53525 at the full load was still stale. Once results were marked one by one for late writes, it also lost half of its writes. These are the causes in the gateway.
The runs are of that draw at a scale of 0.12, on three nodes and 11 cores of a busy machine, one for each build. Other stages changed between them too, so **no change's gain is known by itself**.

| Build | Stale | Refused a second | Parts | Query threads and the shared one |
|---|---|---|---|---|
| Before | 99.8% | 2,000 to 14,000 | 180,000 | Up to 57% in the search among late writes |
| With a budget for that search | 99.8% | 3,000 to 22,000 | 280,000 | The search is gone. `Backlogs.compact` takes 15%. |
| With the limit on wide plans, shared guesses and a reused log, on a quieter machine | 18%, all in its last seconds | None until then | 225,000 | p99 40 ms until then |

## The search among late writes

A refused report stays on the list until its object reports again, so a burst leaves tens of thousands. Each wide query was held against all within its bounds, to find the oldest.
Now any overdue one ends the search. A stream that still needs over about 4 µs a query at once, or 10 a second, is wholly stale for half a second and then by the old rule. That half second is needed, since its last pongs may have passed writes whose queries it can no longer name.

## Long turns on the thread with the sockets

That search ran on the shared thread in turns of seconds. No socket was read meanwhile, so gateways were sealed and hosts taken for dead, which refused more writes.
Such an actor should have left after its first long turn. But a turn with a collection in it was excused, and every very long turn has one. Now only 60 ms are excused, a turn counts for a hundred times its excess, and the other actors for queries leave with the first. This came after the runs above.

The first guess at the full load was pauses of the collector. The longest was 154 ms.

## Wide plans in transit

A plan that looks for its first members holds a part in each of many boxes until all have answered. That takes a round on time, and seconds on late hosts, so such parts grow with the lateness. `Expeditions` allows an actor 4,000 of them.

## Narrowing and widening in turn

`gates` did that 3,000 times a second. [The rule](213-how-far-to-reach.md) weighs a narrowing against one placing, and forgets the widening that may follow. A plan that has had to widen within 10 s now waits four, then sixteen times as long.
In a simulated town whose matches come and go every 5 s, a rider narrowed in 2 of 8 cycles, and before in all. `gates` itself was not measured again.

## Rescues

Only the allowance of starts was changed, which the actors now share. A host that is late from its own queries still loses all its parts to a twin that is ahead, where a share would do.

## Slow readers

The client's window of 8 MB holds about 8 s of a stream of 16,000 queries, and the gateway saw nothing until it was full. A smaller window would slow long links, and the kernel's buffers would remain. So the Java client says with each ping how many frames it has handled.
At one second behind, changes merge. Sooner would gain nothing, since an object reports only every few seconds. This was tested in the simulation only.
