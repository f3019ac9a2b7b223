# A webhook that hung up never got a smaller post

**Found by** the independent test of clients and connectors, run by a model, on real processes.

**How it showed.** The same 1,000 lines came again and again, to a server that read them and closed.

**Cause.** `Webhook` halved its posts only for a `SocketException`, and an orderly close or a timeout is none.

**Fix.** It halves them after any failure once there was a connection.

**Cost.** A webhook that restarts in mid-post also gets smaller ones, which grow again by one event for each post.

**Test.** `WebhookTest.theyShrinkIfItReadsThePostAndHangsUp`.
