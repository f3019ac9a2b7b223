# A test of the oracle passed by luck

**Found by** a run of all tests, after the cuts had come to carry the catalog of maps.

**How it showed.** `SealTest.theOracleComplainsIfItGoesIntoTheNextLog` found no run in which its planted bug let the write apply.

**Cause.** A tick between a seal and the next log refuses a waiting write anyway. On 0.8.0 one of the test's ten phases slipped past that tick, and now none of a hundred did.

**Fix.** The test has the gateway read the write only once it has its next log, so that only the floor can refuse it. With the planted bug it must apply and the oracle must complain, and without it the write must be refused. The ten phases stay in `theWriteIsRefused`.
