# The recorded check of 0.8.0

An independent test, run by a model, recorded what clients sent and got back on real processes, and checked it against the brief and `docs/promises.md`. Its checker shares no code with the product.
It ran before the last fixes, with about four cores for each cluster and its clients, on a crowded machine.

## What it checks

| Promise | How |
|---|---|
| Durable, never back, true outcomes, claims | Each outcome against a model, and the last backup against all writes |
| Exact | Answers, standing results, progress, batches, lookups and backups against a full scan |
| Fences, spaces | Events derived from the writes, all readers alike, and a space that is deleted and made again |
| Fresh or marked | Pongs and the Java client's results against acknowledged, arrived and failed writes, and a source |
| No minority answers | Every call at a cut-off node |
| New in 0.8.0 | Removals under a used `seq`, repeated deletes, replies at a clean stop, and 10 stale seconds after a power cut |

It does not check forwarders, limits of spaces, the Python and TypeScript clients, or wrong clocks. It caught 41 of 42 planted errors. The other aged an answer by 0.3 s, and hit one with 13 s to spare.

## Results

The faults were kills, clean stops, pauses, cuts, power cuts of all, and old and empty disks. No acknowledged write was lost, and no answer was inexact.

| Nodes | Programs | Faults | Writes applied | Java subscriber fresh | Flagged |
|---|---|---|---|---|---|
| 3, larger load | Before the split | 9 | 296,216 | 34% | Nothing |
| 5 | Before the split | 9 | 122,389 | 45% | One write, see below |
| 3 | Before the split | 7 | 81,036 | 72% | Nothing |
| 5 | c57caae0 | 5 of 7 | 99,278 | 22% | One write, see below |
| 5, larger load | c57caae0 | 2 of 5 | 95,594 | 4% | Nothing, which says little of freshness |
| 5, with the mended checker | c57caae0 | 5 of 7 | 113,264 | 14% | Nothing |
| 3, larger load | c57caae0 | 4 of 6 | 171,572 | 13% | Nothing |

The shares are of the time from the first fault to the last recovery. Some senders retry late or give up on purpose, and a power cut costs 10 s by design.

No run of c57caae0 had time for all its faults, so none reached a power cut, and three more could not be judged at all. The host then withheld up to a quarter of the cores' time, and the clusters were overloaded. No run compared the two builds under equal conditions.

## Two errors of the checker

- A write was sent 16 ms after its node's `kill -9`, while the kernel still took bytes. The checker excused only kills that came after a write. It now takes a node for dead until its next start.
- A cut-off node ended a feed with the line "nothing after the first N lines was applied". The recorder dropped that line, and so saw a write without a reply. It now holds such writes to the promise for `refused`.

A second reader, also a model, found both as strict.

## The simulation

No seed failed of 22 with `UPGRADE` from 750000, and of 45 with `TRIES` from 751000. There was no time for plain seeds or `VOTERS`.

## After the last fixes

The whole check ran once on b7d3ce37, on 24 cores beside a build. Four clusters of 3 and 5 nodes had all their faults, power cuts too. Of 459,093 applied writes none was lost, and no answer was inexact. The Java subscriber was fresh for 18 to 39% of the faults' time.

**It exited with 1.** At a clean stop, three requests of several rows got one line in reply. That fits the documented last line of a stopping node, which this checker also flags on 0.7.0. The record lacks the line's text, so that is not proved.

**`VerifyIT` failed once,** on a busy machine, with one `TRIED_UNMARKED` in the run's first second. A pong that arrived at 1,126 ms lacked a write of the Java client that was called at 595 ms and answered at 1,022. `verify` itself stalled for up to 336 ms.
That fits a client that is starved of CPU as it starts, which the assumptions name. The record was not kept, so the cause is not confirmed. The test is unchanged.

**`verify/campaign` did not get a killed node back.** It restarted the node without the folder of notes that `up` had given it, and a used folder now needs its note. The script passes that folder.
