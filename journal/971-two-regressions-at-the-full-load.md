# Two regressions at the full load

[Entry 880](880-the-parallel-stages-at-the-full-load.md) left hard mixes mostly stale, for no known reason. These runs looked for it, and then measured the repairs.
**`mixed` 63774 went from 99.7% stale to 1.9%, and 0.7.0 has 0.3 to 0.7%.** `rush` takes about 0.7.0's cores again. None of three fresh mixes met the waits. No checked answer was wrong.

## Method

As in entry 880, with each build's own bench. A letter names the VM. Times are in ms, cores are the servers' and the library's, and steal is in cores.
Each row is one run, so small differences mean nothing. A star marks a run with a profiler. One more VM was given back unused, since it withheld 3.8 cores from busy loops.

## The search, on `mixed` 63774

| VM | Build | p50 | p99 | Stale | Cores | Steal |
|---|---|---|---|---|---|---|
| A | 0.7.0 | 69 | 309 | 0.3% | 17.2, 2.4 | 0.5 |
| G | 0.7.0 | 47 | 320 | 0.7% | 15.9, 2.3 | 0 |
| B | 0.7.0 | 2,035 | never | 99.8% | 15.7, 2.3 | 7.5 |
| B | 550dadf6, before the parallel stages | 63 | 506 | 1.1% | 17.2, 2.4 | 0 |
| A | The same | 78 | 1,869 | 17% | 17.4, 2.6 | 2.0 |
| C | a48379e4, several actors for queries | 121 | 1,434 | 6.4% | 18, 2.6 | 0.9 |
| C | c79c743b, public loops | 56 | 347 | 0.8% | 17.6, 2.7 | 1.0 |
| B | 447d87d0, the client's watch threads | 379 | 7,270 | **46%** | 18.1, 2.5 | 0 |
| B | cd2be75e* | 6,298 | 15,974 | **99.7%** | 20, 2.1 | 0.8 |
| A, B | 447d87d0, 0b4b2fb4, cd2be75e*, and a trial without rescues | 6,963 or more | never | 99.7% | 13 to 16, 2 | 7.5 to 11.2 |
| D | 8369fadf with log lines | 77 | never | 22% | 18, 2.8 | 1.4 |
| D | The same, 8369fadf*, and that with `-Xmn512m`* | 634 to 1,261 | never | 99.7% | 17 to 19, 2.6 | 3.1 to 5.8 |
| E | 9238a0f1*, fewer seals | 608 | 7,936 | 55% | 20, 2.4 | 0.1 |
| F | cfe2b0a8, longer rounds | 114 | 3,507 | 28% | 18.2, 2.6 | 0.1 |
| F | A trial of shared scans | 608 | 8,346 | 52% | 18.9, 2.3 | 0.4 |
| G | ad69f6b8, with compilers at a low priority | 95 | 832 | 12% | 16.7, 2.8 | 3.7 |
| H | 4f5abdbe, fewer helpers and less ranking | 35 | 464 | 1.9% | 15.1, 2.4 | 0 |

**The first regression lies among the 17 commits from c79c743b to 447d87d0.** The nodes still published at an age of 28 ms, but a thread of the client was full. With a watch thread for every 64,000 queries, none took over a third of a core.

**The second showed as threads that waited for a core:** 19 to 24 s in each second, against 5 on 0.7.0, while 7 to 9 cores idled on average. On 4f5abdbe it is 9. It was not traced to a commit.
Cold code was a wrong guess for the whole of it. Runs that had been stale in their warm-up did better, but 0.7.0 does well after a clean one.

Two guesses of entry 880 were wrong too. All three draws are fair, but 0.7.0 did not pass 63772 or 63773 here either, and 63772 is fresh on cd2be75e when nothing is withheld.

## The last figures, on VM I

`rush` ran in turn, in this order. The host was busy for the first two pairs, so only the last compares cores. The fresh seeds count from 0x77f3, and all were fair.

| Build | Load | p50 | p99 | p99.9 | Ack p99 | Stale | Cores | GB | Steal |
|---|---|---|---|---|---|---|---|---|---|
| 0.7.0 | `rush`, with 69,000 writes refused | 1,402 | 3,635 | never | 1,222 | 71% | 14.1, 2.3 | 10.7 | 10.0 |
| 77f3478a | `rush` | 68 | 379 | 477 | 179 | 2.6% | 13.9, 3.2 | 11.7 | 6.3 |
| 0.7.0 | `rush` | 66 | 191 | 267 | 125 | 0 | 13.7, 2.6 | 9.7 | 7.0 |
| 77f3478a | `rush` | 130 | 979 | 1,574 | 283 | 23% | 14.9, 3.3 | 14.8 | 6.9 |
| 0.7.0 | `rush` | 21 | 53 | 67 | 40 | 0 | 11.4, 2.2 | 8.5 | 0.5 |
| 77f3478a | `rush` | 29 | 53 | 69 | 39 | 0 | 11.0, 2.3 | 8.9 | 0.3 |
| 77f3478a | `mixed` 30707, stale in its warm-up | 86 | 403 | 672 | 157 | 2.5% | 18.5, 2.9 | 18.4 | 0.8 |
| 77f3478a | `mixed` 30708 | 34 | 206 | 275 | 109 | 0 | 13.4, 2.3 | 7.8 | 1.2 |
| 77f3478a | `mixed` 30709, stale in its warm-up | 2,342 | 16,691 | 17,920 | 158 | 92% | 22, 2.3 | 16.0 | 0.6 |

## Once more, on a quiet VM

`rush` with seed 8301, in turn, in this order. Nothing was stale or wrong. The host withheld under 0.1 cores from a7772463, and 34, 4 and 1 s from the whole runs of 0.7.0.

| Build | p50 | p99 | p99.9 | Ack p99 | Cores | GB |
|---|---|---|---|---|---|---|
| 0.7.0 | 21 | 42 | 56 | 30 | 11.7, 2.3 | 8.4 |
| a7772463 | 28 | 49 | 62 | 36 | 11.0, 2.4 | 9.3 |
| 0.7.0 | 21 | 40 | 49 | 30 | 11.6, 2.3 | 8.7 |
| a7772463 | 30 | 56 | 72 | 40 | 11.8, 2.6 | 9.7 |
| 0.7.0 | 20 | 44 | 56 | 30 | 9.9, 2.0 | 8.6 |
| a7772463 | 27 | 46 | 57 | 34 | 10.0, 2.2 | 9.0 |

**So longer rounds and cheaper stages have only paid for the parallel ones.** The cores are those of 0.7.0, and the wait is 7 ms longer. Where the difference goes has not been profiled side by side.

## The other runs

| Load | Build: p99, stale, server cores, steal |
|---|---|
| `rush`, rounds of 8 ms | cd2be75e*: never, 99%, 17.2, 4.9. 9238a0f1: 37, 0, 12.9, 0. Trials: 47, 0, 15.0, 0; 50*, 0, 13.7, 0; 70*, 0, 13.9, 0.1; 144, 0, 17.2, 0.8. Two more are in [entry 970](970-where-the-time-goes-on-five-nodes.md). |
| `rush`, longer rounds | cfe2b0a8*: 61, 0, 11.2, 0. ad69f6b8: 48, 0, 10.2, 0. Trials: 43, 0, 11.5, 0; 56*, 0, 11.3, 0; and with 16 ms, 59, 0, 10.8, 0. |
| `shortage` | 0.7.0: 960, 4%, 14.8, 0.9. 8369fadf*: 566, 5%, 17.8, 0. cfe2b0a8: 1,920, 29%, 16.2, 0. 4f5abdbe: 774, 6%, 15.7, 0.6. |
| `shortage`, trials | No rescues*: 1,907, 19%, 17.3, 0. `-Xmn512m`: 1,382, 19%, 17.3, 3.3. Shared scans: 1,267, 15%, 15.6, 0. Compilers at a low priority: 1,107, 11%, 15.4, 0.1. A smaller share for searches: 1,408, 15%, 15.3, 0.1. |
| `mixed` 63772 | 0.7.0: never, 99.5%, 18.7, 2.6. cd2be75e*: 254, 0.006%, 21, 0. |
| `mixed` 63773 | Always 99% stale. Million writes applied a second: 0.74 on 0.7.0 with 7.9 of steal, 1.63 with fewer seals, 1.84 on 9238a0f1*, and 1.99 once callers encode*. |
| `mixed` 53525 | cd2be75e with log lines: 20,173, 99.7%, 24, 0 |
| `roads`* | 8369fadf: 12,544, 99%, 24, 0. cfe2b0a8: 4,454, 74%, 22, 0. ad69f6b8: 2,624, 91%, 22, 0.7. |
| `ages`, `escorts` | cfe2b0a8: 108, 0, 10.8, 0, and 44, 0, 11.3, 0 |

Faults under `rush` cost these city-seconds on 9238a0f1: 1.7 for a frozen leader, 0.5 for a killed ledger node, 0.7 for a drain and 4.2 for a join.
On ad69f6b8, a slow gateway cost 1.9, and a join 5.8 with 1.6 of steal. A join then cost none, both just before and with the change that lists a newcomer later.

## What stands in the way

In an incident, all five nodes want many threads at the same moment of a round, and one machine has too few cores for that moment. A host's jobs then took two to three times their CPU time.
`gates`, `fleets`, `pulse`, `depots`, `awkward` and `ahead` were not run.
