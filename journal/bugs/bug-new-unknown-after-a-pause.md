# A gateway that woke gave its writes up too soon

Found by `LedgerTest.aGatewayThatWakesRefusesWhatTheOthersHaveCalledSettled`, once other changes had shifted its timing.

**How it showed.** After a pause of 600 ms, all writes that had waited ended `unknown` in place of `refused`.

**Cause.** The lease counts from the leader's last poll, so such a pause could just outlast it. The first tick then gave up every open write, before the waiting cuts were read.

**Fix.** A tick that is itself late leaves that to the next one. New writes are refused as before.

**Cost.** A gateway that is both paused and cut off ends its open writes 100 ms later.

**Test.** The same test, unchanged.
