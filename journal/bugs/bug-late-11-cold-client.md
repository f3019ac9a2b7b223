# A new Java client held writes while results were fresh

**Found by** the independent recorded test, run by a model, on real processes.

**How it showed.** Results stayed fresh without a process's first writes. Seconds after the call, on three nodes, with packets captured, in one to three runs each:

| The client's CPU | Before: first packet | Before: fresh until | Now: fresh until |
|---|---|---|---|
| One core | 0.48 | 0.63 | 0.12 |
| A third of one | 1.15 | 1.43 | 0.28 |
| A sixth | 2.03 | 2.46 | 0.50 |
| A tenth | | | 1.08 |

The Python and TypeScript clients sent their first packet within 0.1 s on a sixth of a core, and did not show it.

**Cause.** `connect` returned before the JVM had loaded gRPC and Netty. So the client took writes while it had no connection on which to tell of them.

**Fix.** A process's first `connect` returns once a server has answered or all have been tried, within `timeout`. The loading is no quicker, but the client holds no write meanwhile.

**A failed attempt.** Also ending the wait after 300 ms without a stall of the client's thread ended it too early: a sixth of a core gave up to 0.97 s.

**Cost.** The first `connect` blocks for about 0.7 s on one core. If no server answers and one is silent, that is the 2 s of a probe, and commands fail so much later.

**What is left.** On a tenth of a core, the writer's own first steps take over 500 ms. Like a paused client, that is a sender whom nobody hears.

**Test.** `FirstClientTest`.
