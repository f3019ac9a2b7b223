# One rule for all that a client hands out

## The problem

Three clients each judged freshness, and each kind of result had its own path. Independent tests, run by models, found five gaps on real processes: [late-55](bugs/bug-late-55-own-writes-escape.md), [late-56](bugs/bug-late-56-result-before-its-mark.md) and [late-59](bugs/bug-late-59-slow-answer-called-fresh.md).

## The rule

A result is a snapshot, and the time at which it was asked for. For a watch that is its ping. It is stale:

- 500 ms after it was asked for
- 500 ms after the call of an own write that it lacks, unless a node had taken that write's name before it was asked for
- for 500 ms after a node has taken the name of a write that was late already.

`OwnWrites` holds that in each client, apart from the code that tells nodes of waits. `clients/own-writes.csv` has it as 20 timed cases. Each client's test runs every row against queries, batches, members and watches, and Java's against events too.
On 0.8.0 the table failed four rows in Python, four in TypeScript and nine in Java. One of those showed a gap that nobody had reported: an answer from before a naming excused the write.

## Options

| Question | Chosen | Not chosen |
|---|---|---|
| From when does an answer age? | From the attempt that brought it | From the call: every failover would give a stale answer. From its snapshot's time: a client's copy of the cluster's clock is only a lower bound, and errs towards fresh. |
| When did a frame of events leave? | No later than the frame before, plus 1.1 times the gap between their snapshots | At its arrival: that misses all the time that it spent in buffers. Pings on the stream would be exact, but need another call. |
| When do Python and TypeScript judge a watch? | At each progress, which gives a time until which it is fresh | At each look: that costs a search for every watch, and a later write cannot be late before the pong has run out. |

## What is left

- A pong waits for the live writes that had arrived before its ping. An answer does not: its node only checks that none was late when it answered. So another sender's write that was nearly late then can be up to twice the limit old when a slow answer is handed out. Closing that needs the node to say for how long its answer stays fresh: see [1155](1155-two-gaps-that-stay-in-the-clients.md).
- The estimate for events forgives a tenth of the time that passes, so [pings](bugs/bug-late-61-slow-reader-stays-fresh.md) now bound it.
- A Java listener that blocks can get the rest of a group of 128 results after they have turned stale. `isStale()` is right at any moment.
