# Where a failover spends its second

## The problem

[Losing one of five nodes](15-losing-a-node.md) at the full load left queries stale for up to 2 s, and once for 5.5 s when it was the leader.
The goal is 1 s. **It is met only on a machine with much to spare.**

All runs are `benchmarks/lose-node`, at `--scale 1` unless stated, with all processes on one 32-core VM. No answer was wrong in any.
From `db6f710` to `832da5f` the client [marked some queries up to 500 ms later](16-joining-under-load.md#what-was-taken-back) than it does now.
The VMs differ, and one differs from hour to hour, so each row gives the cores that the nodes took.

## The timeline

From temporary log lines and `perf`, with the leader frozen at `96f198f`, on 7 cores before the loss.

| After, ms | |
|---|---|
| 300 | A new leader stands, and clients start to move their queries. |
| 420 | The old one is removed. From about here every query is stale. |
| 600 to 650 | The lost regions are loaded. |
| 700 | The gateways have caught up, but for the lost regions' queries. |
| 870 | Those are answered too. |
| 1,100 | The client has read it all. Its watch threads were up to 95% busy. |

No method has over 11% of its thread. The work is a backlog of half a second, 800,000 objects to load, and about 108,000
whole results to find, send and read. It is done with what the threads have to spare, so a machine a third slower takes over twice as long.

## What was changed

- **A new leader did not know the hosts** (`af3d151`). It places the lost regions 120 ms after its election, and hosts report every
  200 ms. It took those that it had not heard for empty, and in one run gave all 14 regions to one node. Each node now repeats its last reports.
- **Hosts leave a silent primary at once** (`202f8e8`), and no longer stand still until its removal. A primary that is only late keeps its patience.
- **Lists of exceptions** cost the client several passes over 12,000 queries for each progress. It now looks only at the difference (`f8690f5`),
  and long lists come a third as often.
- **The door took the backlog for an overload** (`832da5f`). It is now twice as wide for 1.5 s.

## Measured

The longest stale spell of each run, in ms. On up to 8 cores, all runs of `ca5bb52` and all but the first of `96f198f` had the log lines,
and `ca5bb52` was not yet rebased.

| Cores | Commit | The leader | Another node | Writes refused |
|---|---|---|---|---|
| 7 to 8 before the loss | `96f198f` | 1,087, 794, 708 | 573 | None |
| 6.5 to 7 | `ca5bb52` | 634, 749, 566 | 583 | None |
| 7.5 to 8.5 | `88ed794` | 767 | 1,425 | 0, 10,000 |
| 8 to 9 | `832da5f` | 958, 1,039 | 1,038, 974 | None |
| 7 to 8, in turn with the next row | `ca5bb52` | | 625, 778, 745 | None |
| 7.5 to 8 | `832da5f` | | 668, 720, 665 | None |
| 11 to 12 | `96f198f` | 1,685, 1,777, 2,532, 2,464 | | 247,000 to 1,078,000 |
| 11 to 12 | `ca5bb52` | 2,272, 1,976, 1,729, 2,136 | | 113,000 to 501,000 |
| 11 to 14 | `832da5f`, before its rebase | 2,547, 1,764, 2,344, 1,935 | | 264,000, and none in three |
| 12 to 14 over the run, with up to 256 s of steal | `88ed794` | 2,461, 2,618 | 1,701, 1,995 | 20,000 to 4 million |
| 13 to 14.5, likewise | `832da5f` | 2,406, 2,094 | 2,045, 2,120 | 746,000, 304,000, and none in two |

In these runs acks flowed again within 0.7 s. Where a run was long enough to tell, three copies took 11.6 to 12.7 s.
The changes removed one bad placement and most refusals. **On the slower machines they did not shorten the stale spell.**

## Wrong guesses

- That the compiler was the cause. It does take about seven cores for 300 ms. But with trap limits of 0, so that less code is thrown away, the
  spell was 1,035 ms (in the client) and 873 ms (in the nodes), both with the bad placement. A slow VM gave 1,792 ms, and 2.8 to 6.8 s in three
  runs with over 100 s of steal. Only at `--scale 1.5` did one run gain, with 996 ms against 1,289.
- That the refusals kept the queries stale. Without them the hosts have more to do, and are late for as long.
- That the collector was. Its pauses were 25 ms at most.

## The second round

This time each thread's CPU and its wait for a core were sampled ten times a second, beside the machine's idle time.
**The machine is not idle during a recovery.** On a VM that needs 11 cores for the nodes, 27 to 29 of the 32 are busy from 500 to 1,200 ms.
Hosts take 9, compilers 4, the client 5, and gateways, ledgers and collectors 2 each. The last 200 to 400 ms were the client's four watch threads alone.

Two faults made the worst runs.

- **A listener was not told that its query was fresh again** (`27229dc`). A stream could turn stale and fresh within one long frame. A query that
  was stale already then stayed so for its listener until its next result. That gave a spell of 5.1 s. `isStale()` was right.
- **A new leader still missed some hosts' reports**, and once gave six regions each to two hosts, for 2.3 s. Holes now go to the hosts in turn (`6a680f2`).

The rest is the order of the work.

- Hosts stood idle until about 650 ms with the lost regions' contents in their queues, since those were newer than their position.
  They now load ahead (`fc66135`). Three runs gave 1,069, 902 and 1,119 ms, in turn with 2,341 (the bad placement), 1,134 and 1,299.
- A gateway planned 1,000 parts a turn, and a backlog makes its turns long, so 14,000 took 300 ms. The number now follows the wait (`6634b14`).
- A gateway left out late hosts when that made nothing fresher, as one that was 13 ms behind when the cuts paused. Their queries were marked 200 ms early.

Sixteen runs then tried seven settings at once, each in half of the runs, evenly mixed with the others and with the kind of node lost.
An effect is uncertain by roughly 100 ms. The mean spell was 1,032 ms.

| Setting | Change of the spell, ms | Kept |
|---|---|---|
| Seven watch threads in the bench's client, not four | -258 | Yes |
| A young generation of 256 MB, not 320 | -162 | Yes. With 320 the heap often grew inside a pause, which then took 60 to 160 ms. It still can. |
| Trap limits of 0 in the nodes | -111 | No: they [cost a core all the time](52-full-load.md) |
| The same in the bench | -84 | No |
| Cuts every 40 ms for a second | +37 | No |
| Lost regions spread more evenly | +88 | Yes, against the rare bad placement, which these runs did not meet |
| Four hosts a node, not three | +202 | No: no cores are free |

A young generation that adapts paused more often (1,572 and 1,351 ms). A heap so large that the nodes hardly paused gave 1,479 and 1,176.

Old and new then ran in turn, with `--warmup 30 --seconds 8`. Part of the gain is the client's three more threads.

| Cores over the run | Commit | The leader | Another node |
|---|---|---|---|
| 11 to 14 | `89ffb58` | 1,648, 1,348, 1,585, 1,368 | 1,167, 1,249, 1,663, 1,342 |
| | `6a680f2` | 1,188, 960, 2,407, 1,072 | 884, 868, 2,024, 919 |
| 13 to 15, another VM | `89ffb58` | 2,399, 5,127, 2,531, 2,426 | 2,426, 1,468, 1,920, 1,813 |
| | `6a680f2` | 1,985, 2,280, 2,607, 1,940 | 1,987, 1,319, 1,574, 1,340 |

The new commit was quicker in 13 of 16 pairs, mostly by 300 to 500 ms. **The goal is still missed on these machines.** Its two runs of over 2 s in the
second row came within three minutes, on a machine that others may have used, and were not traced. Four traced runs after them gave 1,069, 1,222 and 1,230 for
the leader, and 936 for another node.

Without a fault, three runs each gave a p99 freshness of 45 to 47 ms before and 42 to 45 after. The nodes took 10.5 to 10.9 cores and then 10.8 to 11.2,
and the client 3.4 to 3.5 and then 3.6 to 3.7.

## Not built

- Building a silent node's regions before its removal. That would gain about 200 ms, but under 100 when the leader is lost, and would add
  work whenever a starved node pauses.
- Resuming a result from what the subscriber holds, in place of sending it whole. About 3 million members are sent again, four in five of them
  for areas. A subscriber would have to send its keys, and the hosts would still search. By the profile it would gain about 200 ms.
