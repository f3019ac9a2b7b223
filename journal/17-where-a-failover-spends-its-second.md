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

## Not built

- Building a silent node's regions before its removal. That would gain about 200 ms, but under 100 when the leader is lost, and would add
  work whenever a starved node pauses.
- Resuming a result from what the subscriber holds, in place of sending it whole. This is the one idea left that removes work.
