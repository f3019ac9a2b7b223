# `ingest` vouched for a log that Kafka had cut short

**How it was found.** An independent check, made by a model, froze a follower for 12 s, then froze the leader, and let Kafka
elect the follower uncleanly. In four rounds of four, answers were called fresh for 4 s or more while they lacked the new leader's
records. A killed leader did not show it, since the consumer then turns to the new one at once.

**Cause.** The offset that was done lay beyond the new leader's end, so each new end passed for reached. The consumer learnt
of the truncation only when its fetch from the frozen broker had ended.

**Fix.** A later leader whose log ends before a record that is done has lost that record. The offset then counts for nothing until
the reader has replaced it. The same four rounds gave no wrong answer, and `LagTest` scripts the case.

**Cost.** One comparison for each partition and poll. Results were stale for 9 to 34 s, until the consumer had moved.
