# Feeds follow what a host and its link can take

## The problem

On nearly full links, one pause left the cluster stale until the run ended. On this hop, lateness made work in four ways. A host left a copy after 60 ms and
threw away what that had sent. The next copy sent every missed change, not each object once. After 4 s the host went back, ready or not. And once one shard's changes
were forgotten, all regions of the host were rebuilt.

## The design (8365ede8)

| Rule | Why |
|---|---|
| A host grants bytes. A feed also stops while its link is 500 ms behind. | Merging gains nothing until objects report twice, and makes the host pass over snapshots. So a short queue is better left alone. |
| A late host gets each object once, with a leave for every region that it has visited. | Such rows are right on top of any snapshot that they pass over. So two sources may overlap, and the host takes each snapshot from the first. |
| A shard moves only to a copy that a probe has proved better. | The answer queues behind that node's own feed, so one comparison covers a dead node, a slow one and a slow link. |
| A new region gets all changes at once, and orders its contents apart. | Contents can then travel as repair, in no order with the changes. It costs a loading region its whole feed from the start. |
| A forgotten shard is loaded anew, by the same orders. | No region is lost for lateness any more, so dear queries need never hold writes back. |
| The latest box, at its quickest host, holds writes back. | The median host said nothing of a box whose twins were both late. |
| While a box is late nothing is balanced, and while most hosts are, nothing is divided. A region that loads slowly is kept. | Each step is more work. |

## Three ways to leave a copy

`FeedTrials` simulates five nodes that carry only feeds, at 80% of their links, with nothing to hold reports back. The first figure is the seconds from the trouble's end until all hosts are fresh,
where "never" means not within 20 s. With a fifth of the link to spare, a host that needs every object once takes 3.2 s at best. The second is the worst lag of the other four hosts meanwhile, in ms.

| Trouble | 0.5.0, one seed | Turning on lateness alone (8d3e0720), three seeds | **With probes**, three seeds |
|---|---|---|---|
| A node freezes for 3 s | Never, 6 of 10 regions lost; 90 | Never; 90 | 3.4 to 3.8; 110 |
| For 7 s | Never, 2 lost; 110 | Never; 110 | 2.7 to 3.4; 110 |
| It is cut off for 12 s | Never, 2 lost; 110 | Never; 130 | 2.9 to 3.9; 110 |
| Its links fall to 10% for 5 s | Never, 2 lost; 490 | Never; 160 | 4.0 to 4.9; 180 |
| All links at 45% for 2 s | Never, 10 lost; 1,960 | Never; 1,970 | 0.8 to 1.9; 940 |
| All at 90% for 5 s | Never, 8 lost; 2,170 | Never; 4,550 | 0; 290 |

Nothing rebuilds a lost region in this model, so the first column's "never" follows from its losses. It also has the old rows. The middle design has all the other rules,
and I had expected it to come close. Probes made each trial take 0.7 to 3.2 seconds' worth of bytes less than keeping up would have. Reading two copies all the time was not built, since it doubles the bytes.

Drills of five whole nodes on wide links, with faults of 3 s, gave these p99s of freshness in ms, during the fault and after it. The links got their backlog and precedence between the columns too.

| | Before | After |
|---|---|---|
| The leader pauses | 349, 614 | 309, 156 |
| A ledger node is lost | 277, 298 | 212, 124 |
| It has a tenth of its CPU | 285, 1,116 | 149, 154 |
| Its link to a host is cut | 257, 46 | 72, 41 |

At 200 nodes, a lost ledger node gave 128 ms before and 150 after, and a lost zone 320 and 268. Those are single drills, with other changes between them too.

## Catching up must not take a fair share

On real nodes with links at 80%, results were stale from the moment that a frozen node woke. Its missed changes travel with the live ones, and took as much of each link as any other flow. They cannot travel as repair, since they must stay in order.
So on full links a node now sends a host that is over 500 ms late a quarter more than its usual feed, unless another host is late too. That other one may be its twin.

Drills with links at 80% paused a node for 4 s, twice for each of two seeds. The cap was a change to the drill that was not kept. These are p99s of freshness in ms.

| | During the pause | After it |
|---|---|---|
| Not paced | 233 to 477 | 199 to 730, and once not well after 90 s |
| Paced however late the host is | 307 to 838 | 103 to 224 |
| **Paced from 500 ms on** | 233 to 504 | 85 to 109 |

The middle row also slowed the last host of each failover. With pacing the cluster was whole after 10 to 24 s, and without it after 7 to 13 s in the three cases that settled.

One real run with pacing (3b72f465, a tenth of the load, 1 s of steal) did not bear the drills out. After a freeze of 5 s it was fresh in 8.1 s, and in 14.8 s for the leader. A run before had taken 6.6 s.
Feeds sent no more than usual for the batches. The ledger's reports still flooded full links then, which aabf54a3 mends, and the run was not repeated.

## A frozen leader at the full load

Ten real runs cost 0.13 to 3.4 city-seconds, where 0.5.0 had cost 4.3. In eight, the hosts stood still for 200 to 600 ms after the cuts had resumed, which no drill showed. Reading found two waits.
A node rested three times as long as its last step had taken, and cold code makes that step slow, so the second host to turn waited. And probes had slowed down during the election.
A host that lacks changes now waits 8 ms at most, and a new cut makes a probe due. **The runs were not repeated**, so it is not known whether these were the causes.

## A wrong answer on the way

Until 65755fe5, a run of contents that overlapped the one before it applied whole. If it came after later changes, it put objects back to their earlier state. The random tests had five slots
in a shard, so no run overlapped. It was found by reading. `RegionFeedTest` has it, and `FeedTest` now also loads large shards over full links.

## Timers

These went: the shunning of a node with its trial, the two of `Openings`, and the allowance for dear queries in `Pace`.
Three came: those 8 ms, the 500 ms of a link's queue, and the 4 s after which a shard may go back.

## What is left

At 5 Mbit/s, the least windows of four links hold 300 ms. In that model one host's catching up made others over a second late, and a region that loaded as live traffic stalled its host.
Loading now goes in smaller steps and behind the host's missed changes, but `ShortLinksTest` still did not hold at that rate. Its rows are random so that its links stay at about 20 Mbit/s.

A copy still keeps up to four changes for each object. Fewer would save memory, but loading a shard takes three times the bytes of merging it.
