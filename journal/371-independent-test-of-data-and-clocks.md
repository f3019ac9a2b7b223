# An independent test of format 5, clocks and claims

A model that wrote none of this code tried it on real processes, over HTTP. Its own model of an object predicted each write's
outcome. It judged samples of standing queries, queries by id and lookups at their snapshots. The cores were shared, so no
figure here measures speed.

## Promises

1. Reports and removals leave the same place, tags and marks in any order, also through restarts, new copies and restores.
2. A retry is `duplicate`, another write under its `seq` is `superseded`, and a report that has expired says so.
3. The folders and backups of every release open whole.
4. No old report with a fix time revives a forgotten id, and nothing is turned away silently.
5. A claim does not age while the cluster is down, and does expire while it serves.
6. Ages are right once wrong clocks are corrected.
7. Right copies raise no alarm, and a caller that waits for its reply is never taken for a late copy.

## Runs

| Promise | Run | Result |
|---|---|---|
| 1, 2, 7 | Four nodes and 16 faults: kills of one, two and all, emptied disks, pauses and drains, with `forget` running. Once before the fixes, and once after. | 1,058,600 writes, of which 35,555 were late and changed labels. 5,558 answers. None was wrong. No copy differed. |
| 1, 2 | The same model against 0.5.0, for 8 s | 619 wrong replies and 2,133 wrong objects, so the model can fail. |
| 1, 3 | Each of the four releases, and this code, was killed under load and started as this code. Its backup went into that cluster, and into a new one to which the fleet had already reported. | No wrong answer. The first release has no `fixTime`, and refused those reports. Restoring into its own cluster named 22 objects whose marks were in doubt. |
| 4 | 2 million ids were forgotten, and the node restarted. | All 100,000 old reports were `invalid`. All of a million new ids with the same fix time applied. |
| 4 | Then a million more were forgotten. | All 20,000 new ids with a fix time from before the first removals were `invalid`, as designed. Those with one of 20 s ago applied. |
| 4 | An outdated report in `replay` and in `ingest` | `replay` stops with the reason. `ingest` sets it aside, counts it and names the reason. |
| 5 | Claims of 2 to 300 s through a stop, a staggered restart, a lost majority, pauses, an absent machine, the loss of the only gateway, and a sole node's restart | All outlived outages of 10 to 23 s, and the short ones then expired on an idle cluster. |
| 5, 6 | Twelve restarts under clocks from three days behind to two ahead, on some or all nodes, corrected or not. Before the fixes, and after. | No claim was lost. One stop was not counted, as below. Other wrong ages were the limits of [the clock gap](320-downtime-and-wrong-clocks.md). |
| 7 | 300 repeated posts and drains by curl, with and without TLS, forwarded and through a node that stands by. 90 by Chromium. | All got 200. None of four abandoned drains acted. |

A wrong guess: two of three nodes that stayed without a leader after a staggered crash looked like a bug. That is the rule that
restarted voters compare logs with all three.

## Fixed

| Find | On real processes, before | After |
|---|---|---|
| [A stop during a clock gap](bugs/bug-stop-during-a-clock-gap.md) | An age was 12.9 s too small. | 0.6 s, as the gap closed |
| [A backup across a clock gap](bugs/bug-backup-across-a-clock-gap.md) | A claim with 83 s left got 86,483 s. | 83 s |
| [A backlog after `forget`](bugs/bug-forget-turns-away-a-backlog.md) | `ingest` set aside 100 of 100 new reports. | None |
| [The horizon's mistakes](bugs/bug-horizon-mistakes-too-many-ids.md) | Not run | None in a million |
| [Removals as missing writes](bugs/bug-debts-of-late-removals.md) | One needless spell of staleness | None seen |

The changed tests were read. The simulation accepted a clock gap in `status` if any one voter's clock showed it. It now asks
the middle clock, and seeds 1 to 200 pass.

## Left

All nodes were paused over and over for 10 s, while a holder kept renewing a claim of 4 s.

| Paused, then running | Renewals applied | The claim |
|---|---|---|
| 850 ms, 80 ms | 0 of 15 | Expired |
| 400 ms, 50 ms | 1 of 21 | Expired |
| 600 ms, 100 ms | 17 of 24 | Kept |
| 850 ms, 200 ms | 13 of 33 | Kept |

The leader counts no downtime there, though writes fail. The claim still lasts until the `expires` that its holder was told.
Counting every second with a failed write and no applied one would cover it. That was not built, since one abandoned write
would then prolong all claims of an idle cluster by 10 s.
