# Wrong outcomes for repeats, forgotten ids and short deadlines

**Found by** the independent tests of the ledger, of histories and of freshness, run by a model, on real processes. The last row was a known issue.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| A report with another speed, heading, `fixTime` or time to live was `duplicate`. | Only place, tags and fields were compared. | All of it is compared. | `TiesTest` |
| A replay gave a forgotten car its old tags, or moved the next car with its id. | The horizon was asked only while the id had no place, or the part no version. | Every late report that would change something asks. So does a newer one that was taken before the stored one. | `RepeatedWritesTest`, `HorizonTest` |
| An invalid line got its object's next lines refused for ever. | They waited for its version. | They carry its `fixTime` too, which tells the table that it was invalid. | `OvertakingTest` |
| A claim applied 300 ms after its deadline. | Deadlines were raised to 500 ms, and those before the stamp were ignored. | Every deadline counts. | `DeadlineTest` |
| A large `forget` kept old fixes out of other spaces. | Old traces merged into one time for the table. | Each run of the horizon has its bounds by space. | `HorizonTest` |

All but the deadline act from level 6 on.

**Cost.** One comparison for each report, and some 40 bytes for each space in a run of the horizon. A deadline shorter than the round trip is never met.

**Fix times that were ahead of the cluster** were all stored as the snapshot, so two reports that differed only in those counted as the same. The one that was sent is now kept beside the record, at 8 bytes a slot in pages that have such a report. `TiesTest` expected that case to fail until then.

**A first version called a true retry `superseded`,** if a gap between the clocks had opened since its first attempt. A seed of the simulation showed that. Fix times are now compared as they were sent.
`RepeatedWritesTest.aRetryIsADuplicateThoughTheClocksGapHasChanged` covers it.

## What broke these fixes

**Found by** the independent test of the fixes for visits and repeats, run by a model, on real processes.

**A car that was never forgotten had its newest tags called invalid,** after a large `forget` of others. Every late report now asked the horizon, whose merged run matches any id.
Now an id that gets a slot notes when its earlier lives had ended, if the horizon knows any. The merged run counts for it only up to then. That costs 8 bytes a slot in pages that have such an id, and one look at the horizon for each new id.
Below level 6 nothing was noted, so for merged ids from then the rule of level 5 stays. `HorizonTest.forgettingOthersKeepsOutOnlyWhatIsFromAnObjectsEarlierLife` failed without the fix.

**One left-over fix of a forgotten id cost 96 of 160 tolls.** It had the body's highest `seq`, so all later fixes named it, and as it was invalid none waited for a refused one.
Now a report also names the highest version that was taken after the one it follows, and waits for that if the first is invalid. Ordering by fix time alone was rejected, since a clock that steps back would then let fixes overtake.
That costs two columns where fix times run against the versions. If two left-over fixes do so among themselves, the lines after them are refused until they are sent without the invalid ones. `SuccessionTest` and `OvertakingTest` have the cases.
