# `forward --kafka` neither delivered nor exited after a failed login

**Found by** the independent test of clients, run by a model.

**How it showed.** The broker refused the forwarder's first login, and took it later. The forwarder went on retrying, and never delivered.

**Cause.** An idempotent producer whose request for an id fails in that way stays in a fatal state, and the sink kept using it.

**Fix.** Any failure replaces the producer, as [the order of events](bug-loss-9-forwarders-skip-or-reorder.md) needs too.

**Cost.** New connections for each retry, at most every 5 s in a long failure.

**Test.** `KafkaSinkTest.aProducerWhoseLoginHasFailedIsReplaced`.
