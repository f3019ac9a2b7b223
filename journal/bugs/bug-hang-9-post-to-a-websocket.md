# hang-9: a post to some WebSockets is never answered

**Found by** the independent test of the public port, run by a model.

**How it showed.** `POST /v1/watch/STREAM` got no reply if the WebSocket's handshake had `Content-Length: 0`.

**Cause.** Later posts wait for the end of an opening body that has a length, and a WebSocket's body never ends.

**Fix.** A WebSocket counts as an open body, whatever its handshake says. It cost nothing.

**Test.** `WebSocketTest.aPostReachesOneWhoseHandshakeGaveALength`.
