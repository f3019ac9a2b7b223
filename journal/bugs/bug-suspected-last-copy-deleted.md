# A node dropped batches that it had vouched for

Suspected from reading by the independent test of storage, run by a model. 47 drains of real nodes did not show it; a scripted order of messages does.

**Cause.** A node logs and vouches for each batch that reaches it, also before its view lists the shard. When its last copy moved
away, it cleared its backlog and its log at once. A batch for a shard that it was about to get then had one copy, though it was committed on two,
if it was in a finished segment of the log.

**Fix.** The leftovers are dropped only after 10 s with no copy and no batch. A node that gets no view for that long has been removed.

**Cost.** A drained node frees its log 10 s later.

**Test.** `LeftoversTest`.
