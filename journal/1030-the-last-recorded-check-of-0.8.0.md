# The last recorded check of 0.8.0

An independent test, run by a model, ran on real processes of 94c87671. It found no lost write and no wrong answer, and **[one way for a late result to be called fresh](bugs/bug-late-a-waking-standby-hangs-up-unread.md)**, which is fixed.

## The promises

Clients record what they send and get. A checker that shares no code with the product judges that.

| Promise of the brief or the manual | Held against |
|---|---|
| An acknowledged write survives, and no object goes back | The last backup, and every answer |
| Outcomes are true; one claim wins; a retry gets the first outcome | A model of each write |
| Only an outage prolongs a mark | Lookups and replies, across outages of 0.15 to 1.1 s |
| Answers, results, progress, counts and backups are exact, also while regions move | A full scan at that snapshot |
| A query sees all that was acknowledged, and snapshots never go back | The order in real time, across gateways |
| Fresh or marked | The result with each late write applied |
| A minority refuses | Every call at a cut-off node |
| Fences' events, spaces and a source | Events derived from the writes, in the first run only |
| The Java client's order, changes and marks | Its own record |

## The records

The faults were kills, clean stops, pauses, cuts, power cuts that drop unsynced writes, and old and empty disks. Ten calm seconds followed each recovery.
The shares cover about four minutes from the first fault on. Some writes are late on purpose, and a power cut costs 10 stale seconds by design.

| Nodes | Cores | Faults | Writes applied | Answers checked | Fresh: Java client, pinging streams | Flags |
|---|---|---|---|---|---|---|
| 3, with fences and spaces | 6 | 11 | 209,140 | 183,717 | 60%, 65% | None |
| 3, with a crowd | 6 | 10 | 354,611 | 167,917 | 42%, 54% | None |
| 5, with a crowd | 6 | 8 | 193,716 | 149,187 | 13%, 22% | None |
| The same | 10 | 10 | 262,002 | 226,436 | 51%, 62% | None |
| 5, never retrying, and a Java client that is always late | 6 | 10 | 94,550 | 97,427 | 0%, 12% | None |
| 5 with six threads each, and a larger crowd | 12 | 10 | 661,106 | 275,378 | 47%, 51% | None |
| 30 in three zones | 21 | 12 | 303,693 | 589,272 | 79%, 76% | **1, 2** |
| 10 with the fix, beside a run of the simulation | 6, shared | 2 | 104,300 | 109,879 | 13%, 27% | 3, 4 |
| 10 with the fix, once that had stopped, for two minutes and with no power cut | 6 | 7 | 50,140 | 92,931 | 60%, 63% | None |

The runs that were seldom fresh prove little of freshness. The crowd's checker caught 1,555 planted errors, and skipped 46,451 results for lack of time, nearly all on 30 nodes. One progress line in eight was scanned.

| Flag | Cause |
|---|---|
| 1. Fresh results lacked a failed write, 98 times in 0.3 s. | **The product's.** It is the bug above, and 0.7.0 has it too. |
| 2. Cut-off nodes gave 15 writes no reply. | The recorder's. Those nodes stood by, and search for a gateway for 0.7 s, which is just when the retrying sender gives up. All 15 ended after 0.70 s, and 63 writes of more patient senders were refused after 0.7 to 1.0 s. |
| 3. The cluster was not healthy within 75 s of two faults. | `status` named nodes that were short of CPU. The simulation took four of the six cores, and a build ran too. |
| 4. Marks aged in a gap of 1.05 s between writes. | The checker's. The senders had stopped, and the record has no open write in that gap but for its ends. |

Thousands of fresh results lacked a write at a node that had died or that nobody heard, which the assumptions allow.
Nine remarks on timing are not explained. Three lines left a gateway as fresh but were read 0.66 s late, and four results reached a Java listener just before its `onStale`, though `stale()` was true. Those were in one cold start. Two refusals by a starting node took 4.7 s.
The starved run had four more such results. Three backups failed during faults, and said so. In the two least fresh runs, some subscribers were not wholly fresh again between two faults.

A trial run had 218 flags, all from a nearest query that found the other load's objects. So the crowd now has its own space. A second reader, also a model, accepted that.

## The scripts of known bugs

All of the list for 0.7.0 and the kinds `loss`, `wrong` and `late` of the list for 0.6.0 ran, as did the contract's 28 cases. Of those 122 runs, 115 show nothing, hang-23 shows (K9), and six no longer fit.

| Script | Why it does not fit | Its copy |
|---|---|---|
| loss-41 | `ingest` stops for `--partitions`. | Gives that word: 10,000 of 10,000 visits. |
| loss-5, and loss-2 after growth | A lone node admits nobody. | Grow from a sole survivor of `recover`, and lose nothing. |
| late-41 | A stopping node closes idle connections. | Sends a line down an ended feed, and so tests no refusal. Stale within 0.5 s. |
| late-3, the slow link | Results stay stale (K29). | Shows nothing, but has no control, so that proves little. |
| late-2, the Java client's retries | With replies of 400 ms, `status` names late writes throughout. | Ran on the fixed build, and was never fresh, so it proves little. It had no second reader. |

That second reader also checked the first five copies.
Four scripts failed when several shared three cores, and passed with more: three in their set-up, and the contract's large write, of which 49,242 lines of 300,000 applied. A starved repeat gave true `unknown` outcomes.
On the build before, wrong-25 showed on crowded cores. Its leaves were 7.4 s late, which equalled the listed downtimes, and alone they were on time.

**The heavy neighbours held in only two cases of seven,** on eight cores of a busy machine. No node died. The bystander got 2 to 16 stale lines, and twice waited for 0.52 and 0.61 s.
0.7.0 held two of the four that it had time for, with at most 3 stale lines and 0.31 s. That is one run each, so it may be a regression (K122).

## Not checked

Roads, wrong clocks, forwarders, limits of spaces, TLS, and the Python and TypeScript clients are not in the records. The main checker's planted errors were not repeated. With the fix, neither the lists of scripts nor 3, 5 or 30 nodes ran again.
