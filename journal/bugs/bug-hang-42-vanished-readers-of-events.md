# hang-42: readers of events that vanished kept their places

**Found by** the independent test of users' reports, run by a model.

**How it showed.** After 150 readers' link broke, not all could return, for over five minutes.

**Cause.** [The fix for watches](bug-vanished-http-watch.md) left out the other endless reply over plain HTTP.

**Fix.** `GET /v1/events` gets the same timeout of 45 s, also at a node that stands by. gRPC has pings.

**Cost.** A reader whose window stays shut for 45 s is cut off too, and goes on from its cursor.

**Test.** `VanishedReadersTest` shows that the gateway's socket has the option. No test covers the node that stands by.
