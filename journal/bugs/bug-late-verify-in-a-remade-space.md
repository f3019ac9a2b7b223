# `verify` checked almost no direct write in a remade space

**Found by** an independent test of recent fixes, run by a model.

**How it showed.** In a space that had just been deleted and made again, the direct writes of `starling verify --space` failed for a minute. It passed once some had applied.

**Cause.** Such a space [refuses writes without a stamp](bug-a4-unstamped-write-in-a-remade-space.md) at first, and the direct writers sent none.

**Fix.** They stamp their writes, over gRPC and HTTP, if the status says that their space was made again.

**Rejected.** Stamping always would leave writes without a stamp untested. Waiting for the minute makes a short run long.

**Cost.** The first writes are still refused, until a status has come and a reply has told the clock. In one run of 25 s on an overloaded machine, 2,595 writes applied, and 2,284 in a new space. Results were stale for the first 19 s, against 10 to 17 s.

**Test.** `VerifyIT.directWritesApplyInASpaceThatWasJustMadeAgain` failed before, with 2,484 writes refused and 91 applied.
