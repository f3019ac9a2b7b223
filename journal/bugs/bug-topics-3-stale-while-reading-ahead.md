# topics-3: all results are stale for six minutes after a partition is added (open for distant brokers)

**Found by** an independent test of the fixes to `ingest`, run by a model. The fix of apps-2 caused it.

**How it showed.** At 2,000 reports a second, a topic grew from four partitions to six. Results were then fresh 0% of the time, and rightly
marked so, with a round trip of 20 ms to the brokers, or with local brokers and a commit every 80 ms.

**Cause.** For each poll the scouts asked for the ends and waited for them three times in a row, each time for a later transaction. The
outcomes of the poll before were seen only after that, so they counted as lag for one more turn.

**Fix.** The scout for tags asks first, and has the one for removals clear those ends at once, so both wait for the same transactions. It
holds nothing beyond its ends, which would need another round. `Ingest` sees outcomes while they wait.

| Fresh, in steps of 10 s | Before | Waiting at once | And seeing outcomes |
|---|---|---|---|
| Local, a commit every 80 ms | 0% | 0 to 2% | 89 to 100% |
| Round trip of 20 ms | 0% | 0 to 3% | 0 to 2% |

Seeing outcomes was not measured alone.

**Still open.** With distant brokers a turn takes two questions for the ends and a fetch or more. The group's consumer fetches only when it is polled, so a
record can wait for about three turns. The scouts would have to run beside it, on threads of their own. At 100 ms even that cannot work: a record's
own way, one question and one fetch pass the 300 ms. Undoing apps-2 would lose tags unmarked, which is worse.

**Cost.** The scout for tags fetches again what it got beyond its ends.

**Tests.** In `GrowthTest`: `aRecordWaitsOnlyForTheTransactionThatWasOpenWhenItCame`, `earlierOutcomesAreSeenWhileARecordWaits` and
`tagsThatCameAfterTheEndsWereAskedWaitForTheirOwnRemovals`. `aRecordIsInTimeAtARoundTripOf100Ms` is expected to fail.
