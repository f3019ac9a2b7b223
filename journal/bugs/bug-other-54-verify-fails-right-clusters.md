# other-54: `verify` failed clusters that were right

**Found by** the independent test at the limits, run by a model, on real processes.

**How it showed.** `TRIED_UNMARKED` after refusals for `maxIds`, `WRONG_EVENTS` beside a late write that the Java client had sent twice, and `BROKEN_STREAM` for a watch that got `noRoom`.

**Cause.** The record has only the last outcome of a call of the Java client. For a late write, the check allowed for an earlier attempt, but then also demanded an effect at the reply's snapshot.

**Fix.**

- The client passes on the cluster's words for a lack of room, as `WriteResults.lackOfRoom`. The check excuses a call by the same pattern as any other attempt, so it does not take the client's judgement.
- A late write with an attempt of unknown fate is one certain step, at some time up to its reply. An event after the reply is still wrong.
- So is an `unknown` without an `until`, which is how a gateway refuses a caller whose requests may be repeated.
- A watch may be refused for room.

**Cost.** A gateway that wrongly says `noRoom` now passes, unless no watch ever succeeds.

**Tests.** Five cases of `VerdictTest`, each with a planted error beside the right history. The two for the finds of the scripts failed before.
