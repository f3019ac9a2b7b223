# The check of 0.4.0

Whoever made this check wrote none of the code that it checks. The list was made afresh from the requirements, the
README and the docs.

## What is promised

| | Promise | How it is checked |
|---|---|---|
| D1 | An acknowledged write survives the loss of any one node with its disk, and a power cut of all. | Histories, the bench's oracle |
| D2 | An object never goes back in (`epoch`, `seq`). | Histories |
| D3 | Outcomes are true: `refused` never applies, `unknown` applies from one snapshot on or never, a retry gets the first outcome, and a key never answers for another operation. | Histories |
| C1 | Of racing claims exactly one wins, and none wins an absent object. | Histories |
| C2 | A holder's marks are its own: nobody else adds or renews them, and another holder's release leaves them. A renewal never shortens or revives them. The reply has the true `expires` or `reason`. | Histories |
| E1 | An answer holds the true k nearest, or all in the area, at its snapshot, with expiry, tags, marks and look-ahead. | Histories, the bench's oracle, the contract's cases |
| E2 | So does a `count`, and a result by `ids` with its moves. | Histories |
| E3 | Progress hides no change, and a listener's changes add up to the result. | Histories |
| E4 | A query sees every write that was acknowledged before it was sent. | Histories |
| F1 | A standing query's snapshots never go back. | Histories |
| F2 | A result has every write that reached a gateway's machine, or that of a node that stands by, 500 ms before, or it is seen as stale. A pong is true. | Histories, the bench's oracle |
| M1 | A node that is cut off from the majority refuses within a second. | Histories with partitions |
| U1 | Folders and backups of formats 1 and 2 open whole. | Upgrades of five loaded nodes |
| U2 | Programs that were written for those releases keep working. | Their examples, benches and `verify` |
| U3 | A node that is upgraded alone converts nothing, and says what to do. | The same upgrades |
| N1 | A heavy caller kills no node, and makes nobody else stale. | The contract's neighbours |

These are targets, which depend on the machines:

| | After | Target |
|---|---|---|
| T1 | One machine is lost or slow, or one link breaks for good | Nothing stale and writes applied within 500 ms, on five nodes and on 200. Under 0.5 s stale among three or 1,000. Three copies again within 60 s. |
| T2 | One zone of three is cut off | Under 1 s stale on 200 machines, and under 2 s among 1,000 nodes |
| T3 | Nodes or a zone join, return, drain or stop cleanly | Nothing stale |
| T4 | All nodes restart | Serving within 30 s |

## Judging writes without a key

A holder's renewal or release applies anew at each attempt, so a retry cannot tell when it applied. The recorder sends each once.
If its outcome is lost, the check allows both states, and the object's next write is a release of all marks, which ends the doubt. The Java client
may repeat one by itself, so each of its own is in doubt in the same way. A count is judged between the objects that must be in it and those that may.

The first live runs reported wrong counts, and both causes were in the check. It forgot a count that came in a part with `more`, and it took
`Changes.count()`, the number of entries sent, for the result's size.

## The histories at b37d93c

**No answer was wrong, no acknowledged write was lost, and no late result was unmarked.** Each run was made once at this commit. The local ones had the bench at
scale 0.01 or 0.02 and shared their machine, so their times say little.

| Nodes | Faults | Applied writes | Standing results | One-shot answers | Exchanges with cut-off nodes |
|---|---|---|---|---|---|
| 3 | 8: kills, pauses, empty, old and corrupt disks, a restart of all | 9,350 | 46,116 | 4,360 | 334 |
| 5 | 17: the same, torn disks and a clean stop | 18,162 | 148,389 | 14,487 | 572 |
| 10 | 6 of those | 8,995 | 110,213 | 9,650 | |
| 3, with `--filler 1000000` | 3: a partition, a lasting broken link, a pause | 25,826 | 138,425 | 12,090 | 419 |
| 5, with `--filler 300000` and `gates` | 11: partitions, one-way and lasting ones, changes of voters | 29,516 | 263,546 | 22,387 | 5,468 |
| 10, two standing by, with `mixed` | 10: the same, and pauses of a node that stands by | 22,236 | 343,691 | 32,293 | 6,104 |
| 200 machines, full load | 5: the leader, a link, a ledger node's power, a zone, the power of all | 21,515 | 208,496 | 35,065 | 3,138 |
| 1,000 on those, full load | 2: a machine's power, a zone | 10,375 | 51,150 | 14,247 | Not judged |

In all they hold 12,289 races, 42,121 replies to holders, 856,121 counts, 521,240 results by id, 875,249 claims of freshness, and 56,927 refused or unknown writes.
On the machines `verify`'s objects stayed beside the city, so that the bench's oracle could judge it: 18,967 and 16,201 answers, none wrong.

## Missed targets

The machines were virtual and of unequal speed, and their traffic went through tunnels. The bench retried writes for 2 s (seeds 29011 and 29012). Times are those of one client of four.

| Where | Fault | Seen |
|---|---|---|
| 200 machines | The leader is cut off | 2.0 city-seconds, 1.1 s at the longest |
| | A gateway's link to a ledger node; a ledger node's power | 0.001 and 0.04 city-seconds |
| | A zone is cut off for 10 s | Stale for 4.8 s, and **for 15 s after its return** |
| | The power of all, 20 s later | Writes were taken again after 15 s, but **about 85% were still not applied 22 s later**, when the load ended. The cause is not known. |
| 1,000 nodes | None yet | Much was stale from the warm-up on, with the first run's record being checked on another machine. |
| | With both faults | A stale share of 42%, and p99 freshness of 1.6 s. A zone left queries stale for 15 s. |
| 3 nodes | A node behind a broken link pauses for 4 s | Its copies stayed out of date for the 90 s that the run waited, so that run failed. Not fixed. |
| 10 nodes | A node pauses while a link between two others is broken | Stale for the whole pause |
| 3 nodes | A million marks expire at once (f18e9df) | A bystander waited 0.64 s, and was stale. Not fixed. |

## Other failures

- **A broken link to the leader got a node removed** after 8 s, so three nodes kept two copies for as long as it lasted. Since ca53b15 the lead moves instead, which took 5 s.
- **Two runs reported `MINORITY_ANSWERED`**, 62 times at b6a865e and 7 times at f18e9df. The machine's load was 60 to 95, and the recorder had stalled for seconds. The frames that we read had snapshots from before
  the cut, and the same gateway's WebSocket had turned stale within 0.3 s of it. So we take them to have been read late, though a record cannot show when a frame was sent. The same steps passed at b37d93c.
- **A live write of 300,000 lines had only 206,829 applied** at f18e9df, on a new cluster under that same machine load. The other outcomes were not kept. It passed at 2431286 and b37d93c.

## Earlier releases, and the contract

At f18e9df, five loaded nodes of c3cea62, and five of 603d8c6, were killed during writes and started on the new code. Each time all 124,100 records were the same, no acknowledged write was lost, and 1,000 retried claims got their first
outcomes. A backup taken under load restored to the same records in both releases, times of reports aside. A node that was upgraded alone changed no byte of its folder, logged what to do, and ran on the old release again.

Both releases' examples, benches and commands work against the new nodes, and so does the `verify` of 603d8c6. That of c3cea62 reports `WRONG_CLAIM`. In those that we read it expected a claim on an expired object to win, which the API no longer allows.

The contract's 20 cases and seven heavy neighbours passed at f18e9df, and its eight sequences at b37d93c. At 2431286 the reproductions of 603d8c6's faults showed none but that of the million marks. The simulated upgrades among them were not run.

## Tests that changed

Each changed test was read, from 603d8c6 to d098d4a. These are less strict than they were:

| Test | Change |
|---|---|
| `BalancerTest` | A cut cable replaced a pause of the passing node. Only `verify/partitions` has that pause now. |
| `PlacementTest` | Large clusters may have fewer boxes, and balance is by node, not by thread. Both follow the design. |
| `QueryGatewayTest` | Equal queries need no longer share their parts. |
| `MarksTest` | A converted key of format 1 gives its first outcome for any operation, as was asked. |
| `TableTest`, `FrameDecoderTest` | The first feeds broken entries in place of empty ones. The second accepts one more kind of exception. |
| `SimThread` | A busy host's work splits perfectly among its helpers, which flatters simulated costs. |

The clients' staleness tests with `.ci/rides.py`, the split check of metrics, and the simulation's handling of refused attempts are as strict as what they replaced.
