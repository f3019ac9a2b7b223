# What hard loads make a host do

`shortage` and several seeds of `mixed` were stale at the full load, with much CPU in the hosts' helpers. I expected kinds of query that cost far more than their answers.
There were three such faults, and all are mended. **Those loads are still stale in their incidents.**

## A survey

`benchmarks/index` ran 47 seeds of `mixed` and six scenarios at a scale of 0.07, once each, on a busy machine. An update took 980 to 3,100 ns, against 1,300 in `rush`, and 3,800 in `gates`, whose crowd does not shrink with the scale.
The dearer seeds look ahead, or have thousands of small polygons on a crowd. Their profiles are as flat as that of `rush`. So only 63773 had a fault in its steady work, and the other two showed only in real clusters.

## The faults

Pairs of builds ran at the same time on one core, and were compared by their CPU time. Builds that did not differ then agreed to about 2%, while runs one after the other differed by a fifth.

| Fault | Seen | Change | After |
|---|---|---|---|
| An area that resumed at another host read every recent change in its disc, whatever its filter or shape. | In `mixed` 63774 at 0.3, this took over a third of the hosts' time once gateways began to move queries. A takeover cost 43 µs a part. | It counts those changes first, and starts afresh if they are over four for each object in its leaves. Its strip and its filter come before any record is fetched. | 25 µs with a limit of 16, on two cores at once. With four, other runs gave 21 and 32. |
| Beyond 84° of latitude, a cover that looks ahead could not tell which parts of a dividing cell it reached, and went to all. | `mixed` 63773 lies at 85° south. When its tag turned common: 3,420 ns an update, a step of 137 ms, and 46 MB of garbage a second at 0.07. | Such a query is listed afresh. | 2,710 ns, 24 ms and 7 MB |
| A strained host ranked thousands of queries before it asked whether any must go. | In nine runs of `shortage`, half-seconds with a ranking had up to 280 ms more outside the regions, against about 20. No query was ended in any. The code is cold, and runs just when the host is late. | It asks first, as gateways now do, and sorts plain numbers. | Not timed again |

Two smaller changes have tests, but no timing. What one gateway leaves of a turn's starts goes to the others. And a session's two buffers grow only while its messages are unconfirmed, where each used to reach a megabyte.

## Where an incident's time goes

A throwaway log summed each phase of a host for every half second.

| Run | A late host |
|---|---|
| `shortage` at 0.27, three nodes on 12 cores, half of them idle | Was busy for 484 ms of 500, in about one region: first results 186, turns 147, listing 87, matching 62 and orders 32. |
| `shortage` at the full load | Its jobs had a core for only 45 to 59% of their time. It took up to 51,000 orders in half a second, while gateways widened their plans and moved them. |
| `mixed` 63774 at the full load | 32 to 49%. The nodes' threads waited for cores for about 20 s a second, and the compilers took 2.3 to 3.1 cores. |

So at the full load **the machine is full for those seconds**, though it has idle cores on average. More threads do not help there ([901](901-how-many-helpers.md)). The hosts' own code was warm: at most 8% of their samples in a storm were outside optimized code.
In the index alone, a storm adds about 70 µs and 35 results for each rider in the district. The gateways and the client pay about as much again for those results.

## Afterwards

With the ranking mended and [fewer helpers](901-how-many-helpers.md), 4f5abdbe was 1.9% stale on 63774 and 6% on `shortage` at the full load, in one run each. Builds shortly before had 28 to 55% and 15 to 29%, and 0.7.0 had 0.7% and 4%.
Other stages changed in between too, so the share of each change is not known.

One more fault was found by reading. Searches get more than 3 ms of a long turn only if the host has time to spare, but their own time counts as spare. From the log above I calculate a share of 18 ms, three times a turn, on a host that was never idle.

## What gained nothing

None of these was committed. Each was a change of a few lines or of a flag.

| Guess | Result |
|---|---|
| Without uncommon traps, a storm would not throw compiled code away. | 5 to 16% dearer throughout, and the worst tenth of a second no shorter. |
| Flooded queries need not be handed on when their cells divide, and a new slab should start large. | No less time or garbage in three storms. |
| Filling a grid in one step would speed a takeover. | 4% slower, with longer steps. |

## Not tried

- Letting a query that was put off rest for 100 ms. It would skip results, which is the only way below a storm's cost, but parts in several regions would less often be whole together.
- Keeping a box whole through a storm of one second. The leader divided one in four of nine runs, and the new regions come too late to help.
- Rehearsing a late host when a node starts. Runs that had been stale in their warm-up rode out their incident far better.
