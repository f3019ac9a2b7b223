# upkeep-6: `backup` started again four times, where the docs say five

**Found by** the independent test of the operator's tools, run by a model, which read it in the code.

**Cause.** The first attempt was counted among the five.

**Fix.** It makes six attempts, at no cost.

**Test.** `BackupsTest.anExportThatBreaksOffStartsAgainFiveTimes`, which had one break before.
