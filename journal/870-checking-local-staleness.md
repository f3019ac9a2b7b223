# Checking local staleness

From level 7, a fresh result is the same as it would be with any of the late writes applied. The checkers had a simpler rule: no fresh snapshot lacks a late write. They got the new one before the product did, from the promise alone.

## The rule, as the checkers apply it

A write is late for a claim if it had reached a gateway 500 ms before, or before the ping, and applied after the snapshot. So is one that was first tried 500 ms before, has not lapsed, and is missing for certain.
For each object, the checker applies every subset of its late writes to each state that the object can have had. The claim is wrong if, whichever state was the true one, some subset changes the result: who is in it, or what a member shows.

| Choice | Why |
|---|---|
| Subsets, not single writes | A late release and a late move can each leave a result alone, and change it together. |
| One object at a time | Another object matters only by moving a nearest query's reach, and then it has changed the result itself. |
| A mark is late until it is settled | The old rule followed a mark only until its object next changed, which was enough while it made everything stale. A failed claim now matters wherever the car drives. |
| A new `seq` alone is no change | A standing query sends no line for it. |
| An eager stream's `pong` keeps the old rule | The client applies it to all its streams. |
| No pong passes an acknowledged write | The old rule implied that, so it now has a check of its own. |

Faults alone hardly exercise this, since they mostly make everything stale. So half of the seeds end with two seconds in which a healthy cluster refuses one request in five, and its sender takes up to two seconds to retry.
Both checkers count the results that were fresh beside a late write, which shows whether a run proved anything.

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
