# `ingest` without reading ahead, and without silent gaps

An independent check of 0.5.0, made by a model, found these. Commit 93f80e3d changes them.

**Out of memory on a wide topic.** A new group read every partition with two more consumers, to send tags before any later
report. Each of the three buffered up to 50 MB from each of eight brokers, in a heap of 768 MB. Tags now have their own version,
so the order no longer matters and that code is gone. One consumer could still overflow with enough brokers, so 64 MB are now
divided among them. The same backlog, 4 million records on 400 partitions, is read to its end. I did not measure the two changes
apart; the check had passed with either. Before tags had a version, the test of moving keys failed without the reading ahead.

**Compaction.** Gaps were not looked into while `ingest` was under 300 ms behind, to spare a fetch for each transaction's
marker. They now always are. With local brokers, 400 partitions and a commit every 80 ms, none of 589 answers was stale. I have
not measured it with distant brokers, where it adds a round trip. Asking for the topic's `cleanup.policy` would avoid that, but
needs another right, and says nothing of the policy an hour ago.

A new group on a compacted topic only warned. Stopping at any gap would rule out the one sound use of such a topic, in which every
record has the whole state. So it stops at an update without tags that follows a gap. That record may lie past the end that the
group saw at its start, so the check runs to the end as of the last gap. A reset of the offsets still counts as consent.

**Lost offsets.** Kafka drops the offsets of a group that has been away for a week, which is also its default retention. The
group then passed for a new one and skipped what was deleted. Kafka keeps nothing that tells the two apart, so `ingest` saves its
offsets in the cluster every 2 s, as bookmarks of its source. It goes on from them, and the usual check for a gap does the rest.
Bookmarks outlive a retirement, or a job with `--until-caught-up` would have none.

**Exit at a cut-off broker.** Under the newer group protocol, closing a consumer throws if its coordinator does not answer.
Nothing depends on that goodbye, so it is now only logged.

**A remade topic.** Once `ingest` had to vouch, an old weakness mattered: the offsets of a deleted topic made its shorter
successor look read, until the reader noticed. The lag now compares the topics' ids.

**Kafka's internal client stays.** A watermark needs the true end of each log. The public clients hide records that wait for a
follower, cannot tell that a leader has been replaced, and do not show why an offset is missing.
