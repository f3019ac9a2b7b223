# stale-42: a clean stop makes a space stale for 10 s

**Found by** the independent test of freshness, run by a model.

**How it showed.** Every write that a stopping node had turned away was retried at once, and had applied.

**Cause.** The node threw those bodies away unread, so their tickets had no rows and could only lapse. With rows they would have lasted too, since only their own node asks the ledger about them, and it had exited.

**Fix.** The node serves whole requests to the end. The rest of an ended body, and a request that waited behind a connection's last one, leave their rows. The node stays until it has found them in the ledger. See [the design](../710-a-clean-stop.md).
The same now holds where a node sends its callers away without stopping.

**Tests.** `CleanStopTest` in `server`, and `LastWordTest.aLateRetryEndsTheStaleness`. They fail without the fix.
