# The local check of 0.3.0

[The promises](../docs/promises.md) were checked with `verify` on one machine of 32 cores, under the bench's load, beside
[the check on 200 machines](83-the-check-of-0-3-0.md). Each run was made once. **No run had a wrong answer, a lost write or an unmarked
late result.** Two runs at 3855ad4 failed: one for a defect, which is fixed, and one for a starved recorder.

## At 3855ad4

**A rolling upgrade from 0.2.0 failed** (12 nodes of 3 hosts, with relays, scale 0.02, seed 84101). After four upgrades and the loss of the leader, queries
had been stale for up to 50 s, 100 regions had been rebuilt, and the cluster was not healthy after 90 s. No answer was wrong, among 47,452 applied writes,
235,962 standing results and 44,184 one-shot answers. Ledger nodes of 0.2.0 ignore a feed's amendments. Since 6c4b1f4 a host amends a session only
once its node has said that it takes amendments, and otherwise starts a new one.

**A trial of partitions reported `MINORITY_ANSWERED` 78 times** (5 nodes on only 6 cores, seed 84100, the leader cut off for 4 s). `verify` stamps a
frame when it reads it. It stalled for up to 1.2 s at a time, and read those frames 2.7 to 3.5 s after their snapshots. The newest of them was at 3.825 s, before the cut at 3.94 s.
The gateway answered no query and acknowledged no write during the cut, and failed `/readyz` from 4.68 s on. So the frames were read late, but the record
cannot show when the gateway marked its stream stale. Runs C and D do.

Reading the changes since 0.2.0 found no way to a wrong answer, and no test that had become weaker. The bench now has more watch
threads, so gains over 0.2.0 are partly the bench's.

## At 6c4b1f4

All four runs passed. In C and D each node had a network namespace of its own, clients reached every node, and the recorder had five cores to itself. B and C ran side by side.

| Run | Nodes, scale, seed | Steps |
|---|---|---|
| A | 12, 0.02, 84101 | The same upgrade, to its end: 12 upgrades, with three kills, a pause, an empty disk and an old one in between |
| B | 5, 0.02, 84211 | 19 steps of `verify/campaign`: kills, pauses, a clean stop, empty, old, torn and corrupt disks, a paused majority, and two restarts of all |
| C | 5, 0.02, 84212 | 13 partitions of one node or two, four of them one-way, and a restart of all |
| D | 36, 0.01, 84213 | The leader is killed twice and cut off once, a relay is cut off, another is killed, and the leader's zone is cut off |

| Checked | A | B | C | D |
|---|---|---|---|---|
| Applied writes | 27,360 | 25,583 | 41,424 | 15,886 |
| Refused and unknown writes | 781 | 8,456 | 6,056 | 1,057 |
| Races | 2,355 | 2,272 | 3,562 | 1,384 |
| Standing results | 209,930 | 117,072 | 190,853 | 92,304 |
| One-shot answers | 30,483 | 18,713 | 29,960 | 14,151 |
| Claims of freshness | 118,106 | 78,486 | 131,974 | 57,068 |
| Exchanges with gateways that had to refuse | 0 | 533 | 6,327 | 2,059 |
| Results of the Java client | 3,678 | 3,990 | 6,078 | 2,352 |
| Longest stale after the loss of one node, in s | 0.42 | 0.36 | 0.49 | 0.28 |
| Longest stale of any of the bench's queries, in s | 0.42 | 4.2 | 4.7 | 1.0 |

- In A no host lost its feed, which had happened 40 times before the fix. One upgrade left a query stale for 25 ms, which misses the target for a clean stop. The other eleven left none of `verify`'s stale.
- The last row covers all steps. The one above it leaves out a spell of 4.1 s in B and one of 3.9 s in C: each began with a restart of all, and the next fault came before it had ended.
- In D no rehearsal was logged as failed, and no node logged a leader's decision while it followed. A rehearsal that succeeds logs nothing, so the logs do not show how many ran.

## Not checked

- a7823c9 and later commits, and what 6c4b1f4 costs at the full load: it also starts a new session, between nodes of 0.3.0, if the regions change before the first data has come.
- An upgrade with partitions, with gateways on standby or of more than 12 nodes, and going back to 0.2.0.
- Power cuts that lose unsynced writes, clock jumps, full disks, draining, backups, TLS, and the order of the Java client's writes to one object.
- The bench's own verdict: its oracle sees `verify`'s objects as strangers.
