# Restarts that fed an overload

## The problem

After the parallel stages, hard mixes were 65 to 99% stale at the full load ([880](880-the-parallel-stages-at-the-full-load.md)). There were six leads, and none was proved.

## How it was traced

`mixed` 63774 and 63773 ran at a scale of 0.3 on three nodes and 12 cores, with every metric and thread read each second. Other work shared the machine's physical cores, so these runs show the order of events, and not what a quiet machine can carry.
In both, a tag turns common. That alone made a part of the results stale for about 3 s. Three things then made it worse:

| What | Seen |
|---|---|
| Gateways left a busy host | 47,000 rescues. Resuming their areas took 1.1 of the index's 2.1 cores. |
| The Java client left a gateway that was only late | One gateway's queries fell from 30,000 to 14,000, and in another run to none. |
| It moved queries to a further watch thread | In two runs of three, just as the hosts fell behind |

Most of the stale time had another cause. One seal failed 13,000 to 50,000 writes, and everything then stayed stale for 10 s, while the median freshness was back at 25 ms.

A bisection at the full load put the regression into the client's watch threads. One run each of 63774:

| Build | p50, p99 in ms | Stale | The client's busiest thread | Steal |
|---|---|---|---|---|
| c79c743b, with several query actors and public loops | 56, 347 | 0.8% | 0.52 | 1.0 |
| 447d87d0, with watch threads on demand | 379, 7,270 | 46% | 0.88 | 0.01 |
| cd2be75e | 6,298, 15,974 | 99.7% | | 0.8 |
| 8369fadf, with the changes below | 634, never | 99.8% | 0.26 | 4.0 |
| cfe2b0a8, which also seals less | 114, 3,507 | 28% | | 0.13 |

In the third row, results reached the client 6 s after they were published. That queue is gone in the fourth, whose hosts and seals were the limit. The last two rows have other stages' changes too.

## What changed

| Before | Now |
|---|---|
| The client began with one thread, and got more only by having the cluster start queries again. | It takes one for every 64,000 queries, before any has to move. |
| It moved queries between threads while the hosts were late. | It waits while a tenth of a stream's queries are marked `late`. |
| A thread took queries only once it had a fresh stream. So while everything was stale, a full thread got no relief. | It also takes them if it is half a second ahead of that thread. |
| A gateway that lagged was left if any other stream was fresh, though most of that one's queries might be stale. | Late hosts count as a late cluster. A gateway may then lag, or be silent for 600 ms. |

The price: a gateway that dies while the hosts are late is left after 600 ms, and not 130. These four were not timed one by one.

## What was not the cause

**Rescues.** A trial build never left a host that was merely late. At the full load, `shortage` was 19% stale with it, against 5 to 29% in five runs with rescues. So the rule stays, and a resume became cheaper (e36d2748).

A gateway still cannot tell a host that is late by its queries from one whose machine is slow, and only the second gains by a rescue. Time does not tell them apart, but the host's count of its work would. It could go into each frame. That was not built, since removing all such rescues showed no gain.

**The way from a stream to its socket.** In a run that was 99% stale it held 250 to 700 KB, and no stream was slow for that. Twice a stream counted as unread because its pings had waited for up to a second.

## A host that joins

At a scale of 0.3, a new host got 8,000 parts in its first second and fell silent, so the gateways left it again. A trial gave a host at most an eighth more parts in each turn of `Migration`.
It was 65 and 99% stale, against 41% for its parent between them. All three runs were stale before the join, since other work took a third of their cores. So this shows nothing, and it was not kept.

## What is left

63774 and `shortage` still miss at the full load. In their incidents the nodes' threads wait 13 to 24 s a second for a core, while the compilers take 2.3 to 3.1 cores. 63773 and 53525 fill the machine.
No query is shed for that, since no single thread is short of time by its own work.
On the same machine 0.7.0 was 0.7% stale on 63774 and 4.0% on `shortage`, one run each. So a second regression remained when this was written.
