# The figures up to 0.3.0

These runs are of earlier designs, and of scripts that have since changed. [Benchmarks](../docs/benchmarks.md) has the present ones.

One 32-core AMD EPYC virtual machine with 128 GB, one disk and JDK 17 holds all the nodes and the bench. There are two kinds:
the **fast** one has CPU family 26, and the **slow** ones family 25. The slow ones share a busy host. "Steal" is how long their cores
waited for it in a run of about 80 s, summed over all 32. On the fast one it was under 1 s. [Sizing](../docs/sizing.md) has figures from separate machines.

Each row is one run with default settings, and **no answer was wrong in any**. Times are p99 in ms, missed goals are in bold,
and "never" means that over 1% were refused or unanswered. A † marks a run that began while other tests took 5 to 9 cores.
The commits from `db6f710` up to `79885ad`, which include `a7cbbd2`, let the client mark a listed query stale up to 500 ms later, so their
stale spells may read short. `a7cbbd2` and `79885ad` differ in no other code.

## The full load

`benchmarks/local --nodes 5 --scale 1 --warmup 40 --seconds 20 --seed N`. Runs with the same seed ran in turn on one machine, each with its own bench.

| Commit | Machine | Seed | Steal, s | Updates/s | Freshness p50 / p99 / p99.9 | Worst 10 s | Hottest 1% | Ack | One-shot | First answer | Cores | Resident GB |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| Goal | | | | 2,000,000 | / 100 / 250 | 100 | 100 | 50 | 50 | 100 | 12 | 8 |
| `3855ad4` | Fast kind, busier host | 9203 | | 2,000,000 | 31 / 46 / 54 | 46 | 45 | 37 | 26 | 41 | 11.5 | 7.5 |
| `3855ad4` | Fast kind, busier host | 9204 | | 2,000,000 | 29 / 44 / 50 | 45 | 44 | 35 | 25 | 38 | 10.5 | 7.5 |
| `3855ad4` | Fast kind, busier host | 9205 | | 2,000,000 | 30 / 45 / 54 | 46 | 46 | 37 | 26 | 40 | 10.5 | 7.5 |
| `e55bf24` | Fast | 1301 | | 2,000,000 | 23 / 35 / 38 | 35 | 34 | 28 | 22 | 32 | 7.2 | 7.5 |
| `79885ad` | Fast | 31014 | 0 | 2,000,000 | 23 / 35 / 42 | 36 | 36 | 29 | 22 | 33 | 7.5 | 7.5 |
| `a7cbbd2` | Fast † | 31001 | 0 | 2,000,000 | 25 / 38 / 44 | 38 | 38 | 30 | 23 | 34 | 7.4 | 7.5 |
| `a7cbbd2` | Slow | 31101 | 2 | 2,000,000 | 35 / 57 / 67 | 58 | 56 | 43 | 31 | 52 | 11.2 | 7.4 |
| `a7cbbd2` | Slow | 31102 | 57 | 2,000,000 | 37 / 64 / 84 | 65 | 62 | 47 | 33 | 60 | 11.7 | 7.6 |
| `a7cbbd2` | Slow | 31103 | 34 | 2,000,000 | 37 / 61 / 72 | 62 | 60 | 45 | 31 | 56 | 11.6 | 7.5 |
| `a7cbbd2` | Slow | 31201 | 74 | 2,000,000 | 42 / 77 / 96 | 81 | 78 | **55** | 38 | 72 | **13.6** | 7.6 |
| `a7cbbd2` | Slow | 31202 | 87 | 2,000,000 | 46 / **128** / 158 | **138** | **130** | **90** | **64** | **121** | **14.2** | 7.6 |
| `a7cbbd2` | Slow | 31203 | 3 | 2,000,000 | 36 / 60 / 69 | 62 | 60 | 45 | 31 | 54 | 11.4 | 7.4 |
| 0.1.0, `88ed794` | Slow | 31201 | 158 | **1,999,850** | 70 / **586** / **701** | **621** | **605** | **272** | **188** | **582** | **15.4** | 7.8 |
| 0.1.0 | Slow | 31202 | 23 | 2,000,000 | 53 / **110** / 168 | **123** | **102** | **76** | **52** | **108** | **15.7** | 7.6 |
| 0.1.0 | Slow | 31203 | 4 | 2,000,000 | 39 / 67 / 82 | 69 | 66 | 49 | 35 | 62 | **12.4** | 7.4 |
| Baseline, `b26a2d1` | Slow | 31101 | 4 | **982,000** | **never** | **never** | **never** | **never** | **140** | **never** | 10.6 | **10.6** |
| Baseline | Slow | 31102 | 108 | **1,104,000** | **never** | **never** | **never** | **never** | **72** | **never** | 10.2 | **8.7** |
| Baseline | Slow | 31103 | 39 | **1,241,000** | **never** | **never** | **never** | **never** | **58** | **never** | 9.9 | **8.5** |

The stale share was under 0.00001%. That of 0.1.0 was 6.8% in its worst run, and the baseline's 99%. 0.2.0 took 7 to 12% fewer cores than 0.1.0
in each pair, which is less than the host changes from run to run. On the machine of the first three rows, 0.2.0 had a p99 of 45 to 47 ms on 10.5 to 10.9 cores. The client library took 1.7 cores on the fast machine and **2.7 to 3.4** on the slow ones,
against a goal of 2.

**On the slow machines the goals hold only on a quiet host, and anywhere only once the JVMs are warm.** With a sixth of the machine stolen, an earlier
commit had a p99 of 240 to 680 ms, and one run in six fell behind ([the journal](52-full-load.md#the-second-round)). During
the warm-up, while the compilers work, results may be stale for some seconds and a few writes refused.

**For 30 minutes** there is only a run from before 0.1.0, recorded in `8479a15` (`--seconds 1800 --seed 9401`, on 28 cores, where a node has two region threads
and not three). Its p99 freshness was 56 ms and p99.9 71, with acks of 41, on 10.8 cores. The worst 10 s had **187 ms**. No write was refused and no node
removed, and none of 923,000 checked answers was wrong. Resident memory and disk use each grew by under 1%, to 7.5 and 6.8 GB.

## Other loads

`benchmarks/local --seconds 20` with the options shown. The fast machine ran `a7cbbd2`, and the slow one `79885ad`.

| Options | Machine | Seed | Steal, s | Freshness | Ack | One-shot | First answer | Cores | Resident GB |
|---|---|---|---|---|---|---|---|---|---|
| `--scale 1 --scenario stadium` | Fast † | 31002 | 0 | 43, and 44 at the stadium | 34 | 24 | 39 | 8.2 | 7.5 |
| `--scale 1 --scenario awkward` | Fast † | 31003 | 0 | 52 | 38 | 28 | 45 | 9.0 | 7.7 |
| The same | Slow | 31301 | 236 | **290** | **154** | **130** | **286** | 14.5 | 7.8 |
| `--scale 1 --scenario ahead` | Fast † | 31004 | 0 | 50 | 37 | 30 | 45 | 11.5 | 7.6 |
| The same | Slow | 31302 | 105 | **206** | **98** | **128** | **202** | 17.7 | 7.6 |
| `--scale 0.1` | Fast | 31006 | 0 | 20 | 18 | 18 | 21 | 3.5 | 3.4 |
| `--scale 0.00025 --nodes 1` (1,000 objects) | Fast | 31007 | 0 | 16 | 16 | 15 | 14 | 0.7 | 0.6 |
| The same with `--nodes 3` | Fast | 31008 | 0 | 20 | 18 | 15 | 17 | 1.8 | 1.7 |

In `awkward`, the slowest huge polygon had its first answer after 2.5 s on the fast machine and 5.5 s on the slow one.
[The journal](52-full-load.md#the-host-and-the-harder-loads) has 0.1.0 on the same seeds.

These are of `a7cbbd2` on the fast machine:

- **Starting.** In three tries, `up` took 2.0 to 2.2 s for one node and 2.3 to 2.4 s for three. After the full load, five nodes served again in 4.0 and 4.1 s.
- **Idle**, from 60 to 80 s after the start, a lone node used **6.2%** of a core, and the nodes of a cluster of three **7.4**, 4.0 and 3.9%. The goal is 5%.
- **HTTP beside gRPC** (`benchmarks/Interfaces.java`, three nodes, the median of 5 calls). HTTP took 0.9 to 1.5 times as long for 14 of the 17 features.
  The others are a polygon of 50,000 corners (18 against 11 ms), a watch's first result (21 against 11 ms), and the first result of a watch of
  200,000 objects (179 against 66 ms, or 2.7 times).

## Overload

`benchmarks/local --scale 1 --scenario overload --seconds 24 --burst X`. The burst lasts 8 s. Rates are millions of updates a second.
Where the bench's own queue held a part back, the cluster saw less than was offered.

| Commit | Machine | Seed | Steal, s | Burst | Offered | Held back | Applied | Longest stale, s | Fresh again, s (goal: 3) | Resident GB |
|---|---|---|---|---|---|---|---|---|---|---|
| `a7cbbd2` | Fast † | 31005 | 0 | 3.5 | 7 | 0 | 6.2 | 1.6 | 0 | 8.2 |
| `a7cbbd2` | Fast | 31011 | 0 | 6 | 12 | 5.0 | 5.7 | 6.9 | 0.8 | 8.3 |
| `79885ad` | Slow | 31303 | 50 | 3.5 | 7 | 2.2 | 3.6 | 4.2 | 1.9 | 8.1 |

## Losing one node of five

`benchmarks/lose-node leader|other --scale 1`. Each figure is the longest stale spell of one run in ms, and the goal is 1,000.

| Commit | Machine | Options | Seeds | The leader | Another node | Writes refused |
|---|---|---|---|---|---|---|
| `3855ad4` | 12 to 13 cores over the run | `--warmup 30 --seconds 8` | 9201, 9202 | **1,296**, **1,212** | **1,171**, **1,651** | None |
| `6a680f2` | 11 to 13 cores over the run | `--warmup 30 --seconds 8` | 5601 to 5604 | **1,188**, 960, **2,407**, **1,072** | 884, 868, **2,024**, 919 | 45,000, and none in seven |
| `6a680f2` | Slow: 13 to 15 cores | The same | 5500 to 5503 | **1,985**, **2,280**, **2,607**, **1,940** | **1,987**, **1,319**, **1,574**, **1,340** | 80,000 to 323,000, and none in five |
| `79885ad` | Fast | `--warmup 40 --seconds 18` | 1201 to 1204 | **1,078**, 934 | 750, 720 | None |
| `a7cbbd2` | Fast | `--warmup 40 --seconds 20` | 31012, 31013 | 884 | 791 † | None |
| `832da5f` | Fast | | 401 to 404, 601 to 603 | 958, **1,039** | **1,038**, 974, 668, 720, 665 | None |
| `832da5f` | Slow, with up to 256 s of steal | `--warmup 30 --seconds 16` | 500 to 503 | **2,406**, **2,094** | **2,045**, **2,120** | 746,000, 304,000, and none in two |

Acks flowed again within 0.8 s, and the shards had three copies again after about 12 s. In each run of `79885ad` and `a7cbbd2`, up to 190,000 writes
were unknown. From `6a680f2` on, the bench has more watch threads, which gains about 260 ms that are not the server's. Builds or tests ran beside some runs of the first two rows. [The journal](17-where-a-failover-spends-its-second.md) shows where the time goes.

## A crowd, and moving regions

On the fast machine, with eight nodes and `--scenario stadium --scale 0.25`. Nothing was stale. The busiest region thread may use 1.5 times the mean CPU.

| Run | Commit | Seed | Freshness | Ack | Also |
|---|---|---|---|---|---|
| Ten minutes: `benchmarks/local --seconds 600` | `280da99` with the change of `6d236ec` | 7202 | 27 | 24 | The worst 10 s had 43 ms. The busiest thread ended at 1.16. |
| The crowd in 10 s: `--seconds 70 --crowd-seconds 10 --crowd-leaves` | `96f198f` | 7201 | 28 | 24 | 1.43 on arrival, then 1.12. Regions went from 69 to 81 to 72. |
| The same | `b5f44bb` | 7203 | 29 | 25 | 1.44, then 1.13. Regions went from 67 to 78 to 67. |
| Regions kept moving: `benchmarks/keep-moving --seconds 60` | `96f198f` with one later change | 7301 | 42 | 48 | 253 regions were placed, with 7,800 border crossings a second. |
| The same | `b5f44bb` | 7302 | 48 | **51** | 274 and 8,400 |

`SCALE=S verify/campaign DIR 3 PORT resize` grows a loaded cluster from 3 nodes to 12, drains it to 5 and restarts each node. The goal is no stale result.

| Commit | Machine | Scale | Longest stale spell of each run, ms |
|---|---|---|---|
| `79885ad` | Fast | 0.1 | **8**, **36**, **15**, **11**, of single queries |
| `832da5f` | Fast | 0.1 | 0, 0, 0 |
| `832da5f` | Fast | 0.25 | 0 |
| `ca5bb52` | Slow | 0.1 | 0, 0 |
| `ca5bb52` | Slow | 0.25 | **921**, while growing |

## Beside Redis

Each row is one run of `benchmarks/redis`, on the fast machine with Redis 8.8.0. Redis kept up, and no checked answer was wrong
on either side. The clients' cores are in brackets.

| Polled every | Objects | Standing queries | Commit | Redis, cores | Starling, cores | Starling's p99 freshness | Ratio | Goal |
|---|---|---|---|---|---|---|---|---|
| 500 ms | 1,440,000 | 108,000 | `a7cbbd2` | 14.7 (2.6) | 3.8 (1.0) | 31 ms | 3.9 | 3: met |
| 100 ms | 520,000 | 39,000 | `a7cbbd2` | 14.7 (2.4) | 2.1 (0.4) | 26 ms | 7.1 | 8: **missed** |
| 100 ms | 720,000 | 54,000 | `79885ad` | 18.4 (2.8) | 2.2 (0.5) | 26 ms | 8.2 | 8: met, narrowly |
