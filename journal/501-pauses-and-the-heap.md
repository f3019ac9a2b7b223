# Pauses and the heap

## The problem

Every result waits for every node's feeds, so a pause of any of six processes is in everybody's wait. Even with the changes below, pauses add about 8 ms to the p99 ([500](500-where-the-wait-goes.md)).

## Options

`rush` at the full load, one run each on one quiet VM, with the detailed log on. The two p99 are for rounds of 8 and of 6 ms.

| Young generation, and collections before an object is old | Pauses a second, in five nodes | Median pause, ms | p99 | Cores at 8 ms | Resident GB |
|---|---|---|---|---|---|
| 32 MB, 0. The bench's was halved too. | 17.5 | 5.8 | 43, 41 | 11.8 | 7.5 |
| 64 MB, 0 | 8.8 | 6.4 | 35, 31 | 11.3 | 7.9 |
| 160 MB, 1 | 3.9 | 8.5 | 36, 31 | 10.9 | 8.3 |
| Shenandoah, with 4 GB each | 1.4 | 1.6 | 38, 36 | 13.5 | 22 |

The guess was that a pause copies mostly new queries, and so shrinks with the young generation. But about 4 ms of it are fixed. The nodes now take 128 MB and 0, between the two best. They had 192 MB and 2, which copied each query three times.
Shenandoah's barriers slow every stage by more than its short pauses save. Java's usual limits on inlining kept six cores compiling after a minute, and gained 0 to 15% in `WritePathBenchmark`.

## Smaller causes

None of these was timed alone.

| Cause | Change |
|---|---|
| A busy session never had all its messages confirmed at once, so it took a new megabyte again and again. | Two arrays serve in turn. |
| A digest froze the versions, which it does not read, and the table then copied their pages. | It takes an image without them. |
| A shard's history grew by a quarter at a time, leaving five times its size as garbage. | Chunks. |
| Looking for unused classes took most of a marking's pause of 8 to 10 ms. | It is off. That pause is now 3 to 7 ms. |
| Garbage made the heap grow by 150 MB, and a second marking shrank it again. | Slow growth first gets a marking at the same size. |
| Rounding kept a heap just too large, so it was marked every 9 s to shrink by 4 MB. | A heap that has hardly changed is left alone. |
| A pause that touches fresh pages of a virtual machine takes 20 to 60 ms. The bench outgrew what it had touched. | It touches more, and copies its survivors once. This changes the instrument and not the product, so part of the gain is the bench's own. |

## Memory and cores are still missed

A node has 880 MB of live objects. By calculation the tables have 300, the history 115, the handles 67, and regions and queries most of the rest. Outside the heap it has about 260 MB. So five nodes need 5.7 GB before any
room for the collector, and the goal of 5 GB takes a smaller layout of the data.

The stages at the full load, in cores: index 3.8, apply 1.6, wake-ups 1.1, feeds 0.9, pack 0.85, plan and forward 0.7, sockets 0.6, transport 0.6, compiler 0.6, and 1.5 for the rest. The library takes 2.
A fifth of the load still takes 5 cores, so about 3.5 are the rounds' own. Of the 195 ns that applying a row takes alone, 65 wait for its record, and no other step has over 30. No small change is left that would save 2%.
