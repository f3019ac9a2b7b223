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

**What is left.** Fix times that are ahead of the cluster are all stored as the snapshot, so two reports that differ only in those count as the same.

**A first version called a true retry `superseded`,** if a gap between the clocks had opened since its first attempt. A seed of the simulation showed that. Fix times are now compared as they were sent, and not at all if the stored one was moved.
`RepeatedWritesTest.aRetryIsADuplicateThoughTheClocksGapHasChanged` covers it.
