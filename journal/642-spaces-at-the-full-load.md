# Spaces at the full load

[542](542-what-spaces-cost.md) had only small runs on a starved machine. These are single runs at `--scale 1`, on five nodes and 32 cores, with 20 s measured after a warm-up of about 40.

## A thousand spaces

| `benchmarks/spaces many --by` | Server cores | Reports a second | Stale | Withheld |
|---|---|---|---|---|
| `spaces` | 14.86 | 2,002,600 | 0 | 35 s |
| `tags` | 13.50 | 2,000,800 | 0 | 1 s |

That is 1.10 times the cores, against a goal of 1.3. Three earlier tries gave nothing: the generator had one thread, fell behind and filled its heap.

## A neighbour that floods

| `FLOOD` | Refusals a second | Freshness p50, p99 | Ack p99 | One-shot p99 | Stale | Cores | Withheld |
|---|---|---|---|---|---|---|---|
| None | | 21, 42 ms | 32 | 38 | 0 | 13.11 | 45 s |
| 0.1 | 199,000 | 19, 76 ms | 34 | **64** | 0 | 14.02 | 2 s |
| None, at 55b1d4cd on a starved machine | | 7,578 ms, never | never | 1,178 | 99% | 9.98 | 766 s |
| 0.1, the same | 193,000 | 1,056, 4,070 ms | 1,107 | 1,254 | 92% | 16.01 | 427 s |
| 0.4, the same | 97,000 | 28, 76 ms | 44 | **60** | 0 | 14.82 | 145 s |

No answer was wrong. Where the machine had CPU, the first space stayed fresh and met all waits but one: **its one-shot queries miss their 50 ms**. That is not fixed.

I had suspected the refusals. But on one node, all of a flood's 200,000 refusals a second took under 0.3 cores of the gateway's threads, and here the p99 of acknowledgements hardly moves.
The tail that grows is that of queries, so the cause is probably on the region hosts. No limit covers one-shot queries, and the neighbour asks 500 a second for the 20 nearest of a sparse fleet. That is a guess, which no profile has tested.
