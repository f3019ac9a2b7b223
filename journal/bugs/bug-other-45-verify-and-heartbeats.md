# `verify` let a cut-off gateway be fresh for two seconds

**Found by** an independent review of the checkers, run by a model.

**Cause.** A frame's arrival does not date it, since it may have sat in a backlog. So `verify` adds up the heartbeats since the last pong. It credited each with 50 ms, but they may be 100 ms apart. The promised second could so stretch to two.

**Fix.** A heartbeat counts for the time since the one before, up to 100 ms. A reader that takes over 60 ms for each frame, many times in a row, now dates them up to two thirds too late.
That cannot fault a real gateway, which turns stale within 500 ms.

**Test.** `VerdictTest.aCutOffGatewaysHeartbeatsMayBeFreshForASecondAndNoLonger`, at four paces.

The same review found that the assumptions promised freshness for a write whose node any ledger node hears. Two ledger nodes that are cut off together hear each other, and look dead to the rest.
`verify` has always excused that case, so the manual was wrong. It now names the leader, and `MinoritiesTest` asserts what each side sees.
