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
