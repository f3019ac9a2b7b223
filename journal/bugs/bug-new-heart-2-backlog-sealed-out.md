# heart-2: after one pause, a gateway with a half-used uplink never committed again

**Found by** the independent test of the core, run by a model.

**How it showed.** A client used 55% of a gateway's 100 Mbit/s, and the gateway was paused for 4 s. Next to no write applied after that, and all results were stale until the run ended at 60 s. Its log was sealed 220 times.

**Cause.** The batches of a sealed log still fill the link. So the next log's first batch took over 200 ms, was sealed out too, and left the client's retries behind as more void batches.

**Fix.** `Congestion` asks the cutter for more time after a log has ended with batches on their way: a quarter second for each MiB that is void or uncommitted, up to 3 s.
That lasts until commits have been quick for 5 s. Four pauses of 2 to 4 s were then over 6 to 10 s after they began, with no such seal.

**Cost.** A busy gateway that really cannot reach the ledger is sealed later from the second time on, and results are stale meanwhile.

**Test.** `NarrowLinkTest.aLiveBacklogIsNotSealedOutAgainBehindItsOwnVoidBatches`.
