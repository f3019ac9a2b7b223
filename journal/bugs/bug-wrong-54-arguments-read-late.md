# Java read a map's buffer after the call

**Found by** the independent test of clients and connectors, run by a model, on real processes.

**How it showed.** A program refilled its buffer for a second put. Moscow got Bayreuth's map.

**Cause.** `RoadMaps.put` took a view of the bytes, and only after it had listed the maps.

**Fix.** It copies them during the call. A second form takes a `ByteString`, which cannot change, so that `starling maps put` needs no second gigabyte.

**The same mistake elsewhere.** Every public call of the three clients was read for it. One more had it: `connect` kept the caller's `ClientOptions`, so a later change reached the running client's timeouts and new watch threads. It now copies them.

**Cost.** One copy of the file.

**Test.** `ArgumentsTest`.
