# K199: after many marks in doubt, the Java client's next writes are slow

**Found by** the independent test of clients and connectors, run by a model. **It is open.** There was no time for it.

**How it shows.** 29,500 marks ended as `unknown` in an outage. The next 100,000 reports took 7.4 s, where they take 0.35 s. The test saw refusals for overload too.

**Cause.** Each repeat has the stamp of its own call, and so a request of its own. Python and TypeScript send those of one millisecond together, which is the fix to port.

**Cost.** Since [reports wait for a doubt too](bug-K172-a-claim-outlasts-its-release.md), this falls on the next reports, and not on the next marks.

**Test.** `OrderTest.theRepeatsOfOneCallsMarksShareARequest` is expected to fail.
