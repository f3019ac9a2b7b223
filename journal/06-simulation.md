# An oracle that waits for every outcome

## The problem

A write that ends `unknown` may have applied at any later snapshot, or never. An oracle that knows only what clients saw
must still say whether each answer was right.

## Options

Only the second was built.

| | |
|---|---|
| Search for one assignment of the unknown writes that explains all answers | Exponential, and a failure names no single answer. |
| Retry each write until it has an outcome, and judge at the end | A `duplicate`, or a mark's repeated outcome, names the snapshot of the first attempt. |

The second fails for a report that the phone's next one overtakes: its retry is only `superseded`. So a phone overtakes
only reports that leave no trace (no tags, expiry or removal), and the oracle accepts such a report, or its absence, until
a later one applies. For racing marks it tries their orders within a snapshot.

## What it found

| Fault | Failing seeds | Fix |
|---|---|---|
| Voters stranded in a minority served for up to 1.25 s: the leader's 400 ms and then the lease's 850 ms | 13 of 400 | The lease counts from the leader's last two-way contact with a majority |
| A gateway was removed and admitted again, and its old writes applied after others had called results fresh | 3 of 400 | Admissions are numbered, and a primary refuses an older number |
| `status` showed no problem while a wiped voter had no seat, so a second wipe ended the cluster | 11 of 5,000 | It lists voters that lag |
| A sole voter gave up its log after a crash during a promotion | 1 of 5,000 | A change of voters is synced before it is sent |
| A full disk at start left a node up with a dead sequencer | 1 of 2,000 | The failure stops the node |

No seed showed a wrong member. After these fixes, 9,500 seeds ran without a failure.

Rarer faults are in [the next entry](07-rare-seeds.md).

## Wrong guesses

- The oracle judged polygons on a flat map, and failed on objects at a pole. The product takes a pole, and the 180th
  meridian, as one place under any of its names. The oracle now does too.
- It called an acknowledgement from a cut-off node a violation, although the write had committed before the cut and only
  a stalled thread had held the reply. It now judges by when a request arrived.
- Two of three voters' clocks jumped 15 minutes or more ahead, snapshot time followed, and a mark's retry applied again
  because its key had expired. A running cluster no longer follows a jump. After a restart it is
  [an assumption](44-the-length-of-an-outage.md), and the simulation stays within it.
- Real loads merged almost no region in a run of a few seconds, so a quarter of the seeds distort the reported loads.
