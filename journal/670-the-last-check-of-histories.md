# The last check of clients' histories

An independent check, made by a model, of [the promises](../docs/promises.md) of 0.6.0. It extends the outside checker of [573](573-histories-after-quicker-failover.md).
Real nodes ran in network namespaces, most on file systems that lose unsynced writes in a power cut. All shared ten cores, often with other runs, so the times say nothing. The host withheld at most 11 s in a run.

It found two bugs, both fixed, by which results could look fresh too long: [one in the Java client](bugs/bug-client-ignored-its-spare-stream.md) and [one in the cluster](bugs/bug-no-leader-to-audit-a-debt.md).

## What was checked

| Promise | How | Runs |
|---|---|---|
| Acknowledged writes survive, and no object goes back. | The last backup or export, against all replies | 1 to 6 |
| Outcomes are true, `until` holds, and an object's writes apply in order. | A model of each object, and chains of conditional marks through the Java client | 1 to 6 |
| One claim wins, keys give the first outcome, holders are respected, and outages do not age marks. | Racing claims, renewals and releases, against the model | 1 to 6 |
| Answers, lookups, changes, progress and backups are exact, also while regions move. Reads see earlier writes, and snapshots never go back. | A full scan at each snapshot | 1 to 6 |
| Results are fresh or marked, and pongs cover earlier writes. | Against the time at which each write reached a node's kernel | 1, 3, 4, 6 |
| So they are when writes fail or are held back. | The probe of 573 | 2, 5, and those of the bugs |
| A minority refuses. | Calls to the smaller side of each cut | 1, 3, 4 |
| Fences give every event once, in one order, to readers that resume elsewhere and to a forwarder. Members, waits and crossings are right. | Events derived from the writes: 526,379 | 2, 5 |
| Fields and batches are exact, a batch has one snapshot, spaces are apart, and a deleted one is empty. | Spaces with the same ids, against a model: about 168,000 answers | 2, 3, 5, 6, 7 |
| A source that is behind makes its space stale. | 10,157 fresh pongs, against a queue whose reader stalls | 2, 5 |
| Expiry in bulk is exact. | 40,520 counts, while 1,560,000 marks and objects expired | 2, 5 |
| A rolling restart loses nothing. | SIGTERM and `/settledz`, node by node | 2 |
| After `recover`, a restore brings back all that is missing and keeps later changes. Old nodes exit. | The model, after three of five nodes were given up | 7 |

The checks of sources and of expiry are new, and each caught a planted error.

Not checked: TLS and tokens as such, limits of size and memory, a space's limits on rates and watches, `forget`, the retention of events, Kafka, balancers, the Python and TypeScript clients, upgrades between releases, and the targets for speed.

## Runs

| Run | Build | Nodes | Faults | Applied writes | Checked answers |
|---|---|---|---|---|---|
| 1 | 52d49f3d with the fix of 9126df9e | 5 | Nine kinds of wrong clocks, with restarts and cuts | 1,197,993 | 1,298,559 |
| 2 | The same | 3 | Kills, pauses, cuts, capped links, power cuts, old, empty and slow disks, a roll, wrong clocks | 794,957 | 248,704 |
| 3 | 5f190d29 | 33, in three zones with relays | Relays paused, killed and cut off, a killed leader, a zone cut off and without power, capped links, a power cut, old and empty disks | 1,352,161 | 468,105 |
| 4 | 5f190d29 | 3 | A leader cut off, paused, and killed on capped links, a power cut, old, empty and corrupt disks | 282,539 | 171,315 |
| 5 | 5f190d29 | 5, with many threads | Cuts, a killed leader, pauses, capped links, surges | 593,144 | 84,569 |
| 6 | e6bb4dc7 | As 3, alone on the cores | A zone without power, an old disk, paused relays | 255,542 | 78,969 |
| 7 | bdd8e79e and 5f190d29 | 5 | A wiped disk, a kill, pauses, and `recover` twice | 47,901 | 44,888 |
| 8 | e6bb4dc7 | 30, all with a public port | None, since results [stayed stale](bugs/bug-roles-spread-over-cores-that-are-shared.md) without any | 197,219 | 186,820 |
| 9 | e6bb4dc7 | The same with `--hosts 1` | A node that stands by is cut off, then the leader with a minority, and a power cut | 127,339 | 160,025 |

Runs 8 and 9 had the checks of run 4, and none was flagged.

The checker skipped 140,000 further answers for lack of time, nearly all in run 5. It could not judge 22, for which a retry left open when late tags had applied.

## What the checker flagged

- **Run 1: about 14,000 answers and outcomes, all because of the 16 ids that have a `fixTime`.** Most voters' clocks were an hour off for minutes, so snapshot time drifted by up to 13 s. Ages and expiry were off by as much while they were, and for one report afterwards. The promises assume that away.
  Once the clocks were right, the nodes corrected fix times for the drift, which the checker does not model. Judged again without those ids, the record has no wrong answer. Snapshot time also leapt 3.6 s when clocks that had been behind at a restart were set, as designed.
- **Run 2: one result was fresh until a missing write was 1,010 ms old.** A gateway had just been cut off, and presumably had the write. The Java client retries later when all gateways are slow, and tells no other of the wait. This falls under the assumption about nodes that nobody hears, but the client could know better, so it is a known issue.
- **Runs 2 and 3: four times, the cluster was not healthy 75 s after a fault.** Several runs were starving each other. Run 6 repeated the two faults of run 3, and needed 23 s and 1 s. Those of run 2 had no such control. An earlier start of run 3 starved too, and was ended unjudged.
- **Run 3: two writes that a minority did not refuse.** Their streamed requests ended without a reply to them. Neither applied.

Found by reading, and not tried: a node that has not joined yet sends no beats, so the writes that it refuses hold no pongs back. They still make results stale after 400 ms.
