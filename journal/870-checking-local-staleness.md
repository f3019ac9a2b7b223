# Checking local staleness

From level 7, a fresh result is the same as it would be with any of the late writes applied. The checkers had a simpler rule: no fresh snapshot lacks a late write. They got the new one before the product did, from the promise alone.

## The rule, as the checkers apply it

A write is late for a claim if it had reached a gateway 500 ms before, or before the ping, and applied after the snapshot. So is one that was first tried 500 ms before, has not lapsed, and is missing for certain.
For each object, the checker applies every subset of its late writes to each state that the object can have had. The claim is wrong if, whichever state was the true one, some subset changes the result: who is in it, or what a member shows.

| Choice | Why |
|---|---|
| Subsets, not single writes | A late release and a late move can each leave a result alone, and change it together. |
| One object at a time | Another object matters only by moving a nearest query's reach, and then it has changed the result itself. |
| A mark is late until it is settled, and so are the labels of a failed report that a plain one has overtaken | The old rule followed a mark only until its object next changed, which was enough while it made everything stale. A failed claim now matters wherever the car drives. |
| A new `seq` alone is no change | A standing query sends no line for it. |
| An eager stream's `pong` keeps the old rule | The client applies it to all its streams. |
| No pong passes an acknowledged write | The old rule implied that, so it now has a check of its own. |

Faults alone hardly exercise this, since they mostly make everything stale. So half of the seeds end with two seconds in which a healthy cluster refuses one request in five, and its sender takes up to two seconds to retry.
`cluster/simulate 0 100 LATE` has little else, and `verify --late` sends some writes past their deadline. That is off by default, since it makes other people's results stale.
Both checkers count the results that were fresh beside a late write, which shows whether a run proved anything. The count includes late writes that have no effect left.

## Planted bugs

Each was built into a copy of the product. The simulation ran the same eight `LATE` seeds with each, and all eight passed without one. `verify --late` ran for 25 to 45 s against one real node.

| The gateways do not learn of | Seeds that caught it | Violations in `verify` |
|---|---|---|
| A late report's old place | 6 | 70 |
| Its new place | 8 | 413 |
| A late mark's place | 6 | 1 |
| Any true place, on all but the first actor for queries | 1 | 234 |
| Look-ahead | 1 | Not run |
| The object's moves after its write failed | 4 | Not caught, in one starved run |

`verify` missed each of the first four at least once while the machine was so crowded that its results were mostly stale, and it stalled for up to 4 s itself. It is weakest on marks, since most of its own change nothing.
`LATE_WRITES_ELSEWHERE` stays as a test.

## The product

An independent test, run by a model, read the change and found no hole. On three real nodes it then left 22 kinds of write late at once, with 35 queries that they would change, as standing, one-shot and batched queries at every node.
None was fresh after 500 ms: not through kills, pauses, a clean stop or cut links, nor beside 10,000 further late writes. A query far away was fresh in 94 to 100% of the claims that reached the test, but in 2% after a kill of the node that had refused the writes.

The outside check of [750](750-the-recorded-check-of-0.8.0.md) has the new rule too, and senders that are late on purpose. Two of its open points were the harness's:

- The one reply line at a clean stop is the node's documented last line. The large load did not know it, and now takes the rest as refused, which it then checks. The old record lacks the line's text, so this rests on the code and on the small load, which got that line at a stop.
- Its subscribers were seldom fresh because every late write made all of them stale, and it had many. Its probes keep writing to nodes that are down, and retry up to 1.2 s late. Its large load gives up refused writes, which then count for 10 s.
  And the Java client queues four writes for one object, which takes over 500 ms once a starved cluster needs 130 ms for each.

## A false alarm of `verify`

`VerifyIT` had failed once, with `TRIED_UNMARKED` in its first second, and its record was lost. On three busy cores the next run failed in the same way, and its record showed this:

| ms | What happened |
|---|---|
| 344 | The cold Java client is called, and the recorder stalls for 395 ms. |
| 382 | A ping leaves. The write is still in the client, which has no link yet. |
| About 550 | The node answers the ping, truly. |
| About 650 | The write arrives and applies. |
| 744 to 870 | The recorder reads the frames that have waited for it, and trusts the pong until 882. |

The write never waited for 500 ms, and the pong covered all that had reached the node. No system can do better: until a client has got through, a run with its write looks like one without, and no later warning reaches a subscriber that does not read.
Both cases are among the assumptions. The check ignored them, and blamed the node for the time at which a frame was read.

| Option | Verdict |
|---|---|
| Warm the client first | Changes the workload, and leaves every later stall. |
| Skip calls that were answered within 500 ms | Drops true claims, and still fails at 510 ms. |
| Date each frame by its ping | Gives every node 100 ms more, always. |
| Stop a write's clock only while the record shows a silence | Chosen. Without a silence the check is the old one. |

A silence is a gap of over 150 ms in a stream, after the ping. For a call of the Java client, it is also a stall of the recorder, and the time before the client's first reply. The answer to a ping that left after the write was due is never excused by a gap.
Nor is anything excused for the client's own standing queries, or for writes that reached a gateway and applied. `SilencesTest` has each case, and the report counts the excuses.

The recorder sees only its own thread's stalls. A client whose thread alone is starved for 400 ms can still raise a false alarm.
