# Late results are merged

## The problem

Between host and subscriber, lateness made work in four ways.

- After a gap a session sent all its unheard messages again every 60 ms. After 2 s without a confirmation, all its queries were installed anew.
- A host forgot an ended part after 2 s, whether or not the gateway had heard. The two then disagreed, and started over.
- A slow subscriber's queries lost their parts, and came back with whole first results.
- Clients and gateways took their queries to whichever peer had caught up first.

Five real nodes at a quarter of the load, on links of 420 Mbit/s, placed 127,000 plans again and ended 10 sessions in the 30 s around one
pause of 3 s. They were short of CPU too, and the host withheld 17 s.

## Three designs

`SlowWayBenchmark` simulates one gateway, four hosts and 6,000 queries. Results take 80% of the gateway's link and of the subscriber's pace.
Each cell gives the seconds from the end of the trouble until no query was over 500 ms behind, and the installs in thousands. With no
trouble, moving riders make 17.6 thousand in the longer runs. Each is one run with seed 1, before results were packed.

| Trouble | Repeat and place again (8f3ddbc2) | Only queue (f77c85d1, `-Dqueue=true`) | **Merge** (f77c85d1) |
|---|---|---|---|
| The link at 45% of the need for 10 s | Over 20; 114 | Over 20; 22 | 2.2; 17 |
| The subscriber at 45% for 10 s | 15.3; 30 | 19.8; 15 | 0.8; 17 |
| The subscriber pauses for 3 s | 16.3; 20 | 9.7; 13 | 1.8; 13 |
| A host dies: the furthest behind that a query was, in ms | 541 | 401 | 381 |

A queue ends the loop, but it must send every change with the 20% that is spare. Merging sends each member once.

With packed results and seed 2, the three times were 3.6, 1.1 and 2.0 s. **The first misses the target of 3 s.** The links' buffers have
a fixed size, and probably weigh more at the lower rate: at 1 MB/s in all they held some seconds of results that nothing could merge.

## How it works

| Question | Answer |
|---|---|
| What is the grant? | The link's room, which ends when the gateway does not read, and the session's window of unconfirmed bytes. For a subscriber it is the socket's backlog. |
| When is a message sent again? | When the other end has seen a gap. Messages carry the number of the attempt, so one gap takes the sender back once, with no timer. |
| Two late hosts skip different snapshots. Where do they meet? | A merged frame ends at the anchor of the highest rank in its span. |
| A part ends in the middle of a span | It is sent as unfinished, or the gateway would take it for exact at the span's end. A part that is wanted once runs on until its frame is sure to leave, and then says that it has ended. |
| A key may name another object after a minute | Changes over 30 s apart are never folded. |
| Is a silent host dead? | The second inquiry and its answer pass the link's queues. |
| Is a twin better? | As in [212](212-one-test-for-a-late-host.md), but the time for which the cuts themselves have been stale counts as the twin's lateness. A host that is still heard over a full link keeps its parts if the twin has been late too. |
| Is another gateway better? | The Java client lets streams that were late together catch up for as long as that lasted. The others stay while progress says `everywhere`. |

## On real links

`benchmarks/faults --short links` ran five nodes at a tenth of the load, on links that were 80% full. Each column is one run. Between them came
the two rules above on silent hosts and twins, and also the flow control of writes, so the gain of each is not known. No answer was wrong.

| Fault of 4 s | Before | After |
|---|---|---|
| The links are squeezed: hosts left; plans placed again; fresh after | 15; 16,164; 12.7 s | 0; 490; 8.6 s |
| A node is frozen: the same | 7; 17,216; over 15 s | 4; 12,709; 7.2 s |

No session ended. **The 3 s are missed here too.** Results are now half of the bytes between nodes, and they share a full link evenly with writes.

## What failed

| Try | Outcome |
|---|---|
| Merging as soon as the link has no room | On real nodes that were short of CPU it took a tenth of the hosts' time. Now up to 100 bytes for each part only queue. |
| One turn of new parts for each merged frame | In that run, first answers took for ever and one-shot queries 3.5 s. Now a quarter of the parts may start for each frame. |
| Sending what follows the anchor at once, as all runs above did | A member could go twice, and `SlowWayTest` once took over 1 s to recover. Now the rest merges on, and that took under 0.75 s. The benchmark's narrow link did not gain: 4.2 s in place of 3.6, and 3.4 with seed 1. |

## Timers

Six are gone: a session's pause between repeats and its time to be stuck, the life of an ended part, a backlog's longest wait and its factor,
and the cap on the patience with a ledger node that still speaks. So are the limit of 32 MB for a session, a stream's allowance, and the
separate budget for rescues. New is the bound of 30 s above. The judge of hosts has kept its constants.

## What is left

When no cut comes for about 3 s, every gateway ends its streams, since it may be cut off. On capped real links that happened once, while
follow-ups of refused writes filled them, and all 30,000 queries were then registered at the one gateway that was left.
Queries by id are not merged between ledger and gateway.
