# outage-1: after an outage, the first sender that was back ended the wait for all

**Found by** an independent try of the fix of [again-3](bug-new-again-3-restart-forgets-behind.md), run by a model.

**How it showed.** With two groups of `ingest`, results were fresh for up to 0.2 s after a restart of the cluster, while the second was behind and had not found a node yet.

**Cause.** Senders have no names, so the first word ended the wait.

**Fix.** The wait ends 1.5 s after the first word. That covers the client's longest pause, 0.75 s, and the half second that HAProxy takes. With two senders that came back 0.8 s
apart, 17 of 133 lines were fresh before, and none after.

**What is left.** One that stays away for longer looks like one that has ended: [limit-5](bug-limit-5-what-cannot-be-known.md).

**Cost.** With `ingest`, results are stale for 1.5 s longer after an outage of over a second. The test of again-3 had allowed 1 s. That case is now expected to fail, as
`SenderBehindTest.resultsAreFreshASecondAfterTheOnlySenderIsBack`, and the test requires the end of the wait between 1.45 and 1.7 s.

**Test.** `SenderBehindTest.theFirstThatIsBackDoesNotSpeakForAnotherThatIsBehind`.
