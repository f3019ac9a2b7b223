# Clients' histories after the last fixes

An independent check, made by a model, of [the promises](../docs/promises.md). Nodes ran as processes in network namespaces, on three to ten cores of a busy machine.
An outside checker, which shares only the Java client with the product, judged what clients sent and got. Its *small* load has 14,000 objects, racing claims, streams and backups,
and is judged for freshness too. Its *crowd* has 36,000 objects and up to 5,000 uneven writes a second.

The checker was changed for three new meanings. It prolongs marks by the status's downtimes to the microsecond, and demands that no write applies within one.
A holder's release has a key. A cut-off node may answer `unknown` for a mark.

## Runs

Steal is the CPU time that the host withheld from all 32 cores. The crowd's checker skips standing results when it is behind, in the longer runs most of them. Those are not counted.

| Commit | Nodes, load | Faults | Applied writes | Checked answers | Violations | Steal |
|---|---|---|---|---|---|---|
| 4d9cda07 | 5, both | 3: the clean stops below | 487,185 | 222,729 | 7, see below | 8 s |
| 1f95423c with the fix below | 3, small | 10: clean stops, power cut, pauses, cut, wiped and old disks | 365,644 | 272,492 | 1, see below | 10 s |
| 7089537b | 5, both | 9: old receipts, cuts, kill of all, pauses, wiped and old disks, a storm of faults | 1,137,835 | 566,894 | 0 | 43 s |
| 7089537b | 3, crowd | 7: power cuts, pauses, wiped and old disks, restarts in turn | 916,460 | 109,995 | 0 | 43 s |
| 9876e309 | 5, both | 11: all of the earlier runs on five | 1,503,713 | 692,348 | 0 | 47 s |
| 9876e309 | 3, crowd | 8: as before, and a storm | 797,053 | 85,793 | 0 | 45 s |
| 9876e309 | 3, small | 11: as before, and a clean restart beside an absent node | 444,429 | 378,673 | 0 | 34 s |

No acknowledged write was lost, no answer was inexact, and no node logged that copies differ. No copy was made to differ, so the repair of one was not tried. Nor were wrong clocks or sources.

The eight violations are of "a minority refuses", in the two runs that were shortest of CPU. A cut-off node's reply to an open request ended while one line had no outcome.
Such a node hangs up on purpose, by code that is unchanged since 0.5.0, so the line was probably on its way. Two short runs of 0.5.0 with more CPU did not show it.
The first run also flagged 98 marks that were `unknown`, before the checker knew that meaning.

One more run, of three nodes on 4d9cda07, has no verdict. The test put an old folder back without syncing it, and a later power cut emptied its `identity`. The node rightly
refused to start. The test now syncs what it puts back. Nobody else has checked that change.

These clients give refused writes up, so results stayed stale for about 11 s after almost every fault. With 0.5.0 the cluster was healthy 1 to 2 s after a cut. That is the price of [debts](325-debts.md).

## Clean stops with old disks

| Fault, on three and on five nodes | Result |
|---|---|
| A voter stops cleanly, runs again, and gets the folder of that stop back. It then reaches only the givers of its receipts, who missed the newest writes. | No node was ready until the cut ended. |
| It restarts cleanly with only its ledger rolled back, while another copy is away. | The cluster served, and lost nothing. |
| It restarts cleanly while a minority is away. | The cluster served. |

Reading the protocol found no hole either: any later life of the voter must probe one of the givers, which spoils the receipt.

## Late tags and removals

A separate model sent 244,800 reports, removals and marks to three nodes on 7089537b, through eight restarts, pauses and wiped or old disks. Of those, 99,482 came late, and 1,747 removals
had to end only some of an object's marks. All 612 answers about 400 objects each were right. Steal was 4 s.

## One bug

Results could [turn fresh between two debts](bugs/bug-fresh-between-debts.md). The first guess was a write that waited in the client's own queue, but such a write would have been 6 s old or more, not 4.2 s.
After the fix, a sender stayed eight times on a node that reached only the leader. Results turned stale within 0.45 s, and stayed so until its writes had applied.
Of four such tries before the fix, on overloaded cores, one switched between fresh and stale during its first 2 s. That was not explained, and this fix may not cover it.
