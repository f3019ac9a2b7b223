# A heartbeat passed for the answer to a ping

**Found by** an independent test, run by a model.

**How it showed.** A slow WebSocket reader whose library sends pongs unasked got fresh lines that were 17 s old.

**Cause.** The node's pings had no payload, so `Pulse` took any pong for the answer.

**Fix.** Each probe has a number, which starts at random. Every ping carries it until a pong repeats it, since a peer may answer only its latest ping. Any frame is still a sign of life.

**Cost.** Eight bytes in a ping. A peer that does not repeat the payload, against RFC 6455, has its lines marked stale unless it sends pings of the API.

**Test.** `SlowReadersTest.onlyThePongThatRepeatsAPingAnswersIt` failed before. That class's other tests now repeat the payload.
