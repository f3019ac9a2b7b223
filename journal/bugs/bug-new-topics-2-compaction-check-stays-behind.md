# topics-2: the check for compaction kept `ingest` behind for good on a topic with transactions

**Found by** an independent try of the fix of [apps-3](bug-new-apps-3-compaction-deletes-unread.md), run by a model. That fix caused it.

**How it showed.** With 40,000 records a second in transactions, and brokers 60 ms away, the lag grew to 1.3 million records after one pause, and no result was fresh.
Under a fetch quota, a backlog took 99 s and more, where it had taken 32.

**Cause.** While behind, each poll that passed a transaction's marker cost a round trip of its own. A throttled fetch was taken for a failure, which dropped what the consumer had fetched.

**Fix.** `Holes` fetches 1 MiB of a partition, and keeps the markers that lie ahead. It keeps nothing else, since a record may be deleted later. A throttled fetch is tried up to four times.
The lag then stayed under 12,100, and results were fresh again within 10 s.

**Cost.** A backlog of transactions is still fetched twice: 63 s under that quota.

**Test.** `HolesTest.oneFetchServesThePollsThatFollow` in `cli`. The quota was shown only on real brokers.
