# A `fixTime` of 0 hid a car if its write was not live

**Found by** a model's reading of the documents' own limits.

**How it showed.** In a load, a report with `fixTime` 0 and a time to live was `applied`, and its car was absent at once.

**Cause.** `Packer` checked the times of live writes only, since others may be old.

**Fix.** Any other write is `invalid` with a time in early 1970, or over ten years ahead. Old reports still apply.
`ingest` now sets aside a record without `fixTime` whose own timestamp is 0.

**Test.** `LedgerTest.onlyAReportThatIsNotLiveMayBeOldAndNoneMayHaveAnImpossibleFixTime`. It used to demand `applied` for 0.
