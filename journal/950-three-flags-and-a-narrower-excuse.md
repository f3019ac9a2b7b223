# Three flags, and a narrower excuse

An independent test, run by a model, took up what [the last recorded check](890-the-recorded-check-after-the-parallel-stages.md) had left open.

## The three flags were the checker's

It takes a second without an applied write for an outage, and asks that marks do not age in it. That holds only if somebody keeps trying to write. During the first load nobody did, but one loader with 1,000 objects in each request.

So the same load went to five cold nodes, beside a small write to each node every 160 to 320 ms. Each record was then judged twice.

| Cores | Flags by the loader's writes alone | Small writes that applied within those gaps | Flags by all writes |
|---|---|---|---|
| 3, in three runs | None, since no gap reached a second | | None |
| 1 | 2 | 14 and 3 | None |
| 1 | 2 | 4 and 4 | None |

The cluster took writes within every flagged gap, so those were no outages. The true outages of these runs, of up to 2.9 s, were taken off the marks' clock. The old records are gone, so this shows the mechanism and not those very gaps.
The rule is unchanged. The small writes now start before the first load, which makes its premise true.

## `verify` excused more than it had to

[Its silences](870-checking-local-staleness.md#a-false-alarm-of-verify) were made for a call that is still in the Java client, of which the cluster cannot know.

| It excused | Now |
|---|---|
| A write that a gateway had refused, if the stream then fell silent | Never. The cluster knew of it, and no pong may pass it without marking the queries. |
| A stall of the recorder twice: as a stall, and as the silence that it makes in each stream | Once |

`SilencesTest` has both cases, and failed on each before.
To excuse only what a gap has beyond the usual 100 ms would raise false alarms, since a warning may leave just after the last frame that was read.
