# wrong-8, the clients: a late copy of a release drops the next claim

**Found by** the independent test of the leads, run by a model.

**How it showed.** A release was repeated at another node, and the same holder claimed the car again. TCP then delivered the
first attempt, and a rival won the car.

**Cause.** A holder's release had no key, so the ledger could not tell a late copy from a new release.

**Fix.** All three clients give a holder's release a random key when it is written, unless it has one, and keep it through
the retries. `Writes.releaseHeld` does not make the key: a program that writes one `Write` twice means two releases.
Format 4 honours the key.

**Cost.** A key of up to 36 bytes for each release, which the ledger keeps for ten minutes.

**Tests.** `OrderTest.aReleaseKeepsOneKeyThroughItsRetriesAndTheNextGetsAnother`, and its like in `test_failures.py` and
`failures.test.js`.
