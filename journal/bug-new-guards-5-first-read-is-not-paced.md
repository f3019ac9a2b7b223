# guards-5: a connection's first read never waits in line

**Found by** the independent try of the fixes to the port, run by a model. **It is open, and has no test yet.**

**How it showed.** 300 connections with no token each sent 950 calls as their first bytes. Each such burst left another node's results stale for about 0.35 s, and 2 s when cold.

**Cause,** by reading. `Connection.hasTurn` starts as true.
