# The recorded check of the further questions

An independent test, run by a model, read the changes to the write path, the index and the queries as they landed, and tried them on real processes. **It found no lost write, no wrong answer and no late result that was called fresh, but for writes at a node that nobody heard, which the assumptions allow.**

## The recorded check

It checks the promises that [750](750-the-recorded-check-of-0.8.0.md) lists, by the rule of [local staleness](870-checking-local-staleness.md). It now also has `maxAgeSeconds`, `of` and `nearest` with `within`, and reports in a row from the Java client.
Roads are not in it. It caught all 40 planted errors, three of them only once the load had writes that were late on purpose, or the plant was aimed anew.

The faults were kills, clean stops, pauses, cuts, drains, power cuts that drop unsynced writes, and old and empty disks. Ten calm seconds followed each recovery. Each cluster had six cores, beside CI on the same machine.

| Build | Nodes | Faults | Writes applied | The Java subscriber was fresh | Verdict |
|---|---|---|---|---|---|
| 4f5abdbe | 3 | 6 | 126,044 | 34% of the time | No violation |
| 4f5abdbe | 3, with a crowd | 6 | 239,321 | 43% | No violation |
| 4f5abdbe | 5, with a crowd | 1 | 192,294 | 43% | **One flag** |
| 4f5abdbe | 5, never retrying | 6 | 93,955 | 19% | No violation |
| 1e6bc7d9 | 3 | 7 | 139,463 | 82% | No violation |
| 1e6bc7d9 | 3, with a crowd | 7 | 252,959 | 79% | No violation |
| 1e6bc7d9 | 5, with a crowd | 6 | 205,381 | 73% | No violation |
| 1e6bc7d9 | 5, never retrying | 7 | | | Healthy after each fault, but **not judged**: the checker did not finish in time |

The shares run from the first fault to the end. Neither build is the last of this work, and no run had 30 nodes.

**Why subscribers were so seldom fresh.** The Java probe queued 25 marks for one object, four times a second. With writes at 50 to 230 ms on a busy disk, such a queue took up to 6 s, so hundreds of writes were always late.
The second runs queue three, but for the last cluster, and keep their disks' images in memory. The two changes were not tried apart. In the first runs a third of the progress lines called the whole space stale for a write, and it is not known how much of that a quicker naming of waits would save.

**The flag was the checker's.** It asks that every query is fresh again after a fault. One asked for the 400 nearest where about 30 objects matched, so it reached round the Earth, and any late write rightly made it stale. It turned fresh after 150 s, just when the probe's queues fell below 430 ms.
The rule is unchanged, but the sender that is late on purpose now pauses while the check waits for health. That lightens the load while recovery is awaited. A second reader, also a model, accepted the change.

## Aimed tries

| What | Against | Result |
|---|---|---|
| Watches by road on three real maps, through faults, replaced maps and late writes | One-shot answers after each batch of writes | About 48,000 equal. Each of 243 results that a refused write changed was stale. |
| 3,600 watches by road, by great circle and with `of`, on a node with six threads, also with slow readers | The same | About 338,000 equal. Two differed only in order, which the test had worked out from rounded distances. |
| The fences at a place, also at a pole and the 180th meridian | A scan of about 7,000 circles | All 80 answers equal |
| Bad input to each addition, and three of them at level 6 | The manual | Each refused by name |
| Nodes of 0.7.0 and of 9238a0f1 in one cluster, through five faults | The recorded check | No violation, but fresh for only 15% of the time |
| `verify --late --roads`, through three faults | | Passed. To judge two minutes took over two more, on crowded cores. |

The first two rows show that watches agree with one-shot queries, and not that either obeys the definition of a cost.

## The simulation

Of 955 fresh seeds on three builds, 2 failed. That is far from the 10,000 that a release needs. Neither the product nor the oracle was changed for them.

| Seed and build | Failure | Cause |
|---|---|---|
| 9500258, cd2be75e | A query for the whole fleet was stale for over 1 s after a loss. | During 9 s without writes, two failed removals of one object were overtaken so far that their retries were `invalid`. Such a write counts as missing until it lapses, while the test takes every retried write for made good. The stale mark named that object. |
| 9520142, ad69f6b8 | The Java client trusted its last pong beside a failed write. | A paused gateway woke with failed writes just as the client's only other one was wiped. The client heard from no gateway for 420 ms, which is among the assumptions. `Earshot` goes by a node's name, so it took the wiped node for one that had gone on hearing. It should go by the process. |

## Changed tests

All changes to tests and oracles up to 1e6bc7d9 were read, but for parts of the new oracle for roads. Two need a word.

- Two tests of `LedgerTest` now force short rounds. With long rounds and three times the time, both passed too.
- `ShortageTest` sizes its links by short rounds, and the case that is sized by long ones is expected to fail, as K106. So a fault test that passed before now fails, and that is open.
