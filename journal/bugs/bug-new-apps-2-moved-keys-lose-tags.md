# apps-2: keys that move to other partitions lose their tags

**Found by** the independent test of clients and connectors, run by a model.

**How it showed.** A topic grew from two partitions to three while `ingest` was down or behind. Of 2,000 cars that had become busy or been
removed, 999 stayed free. A new group that read the topic later did the same.

**Cause.** A key's later report was in another partition and was read first. The earlier record was then superseded, with its tags.

**Fix.** Holding the new partition back would not do. Keys also move between the old partitions, each producer moves them at another
time, and nothing records the offsets of that moment. An order by timestamps would depend on the producers' clocks.

Only tags and removals outlast a later report, and each is safe to apply early. So while a topic's order is in doubt, a `Scout` applies all
earlier removals before any record is sent, and another applies all earlier updates with tags before one without. They read all partitions, so
processes need not wait for each other. `Growth` ends the doubt once the group has done all that was written within six minutes.
`Widths` keeps it in the commits. A new group cannot know whether its topic has grown, so its first backlog is in doubt too.

**Cost.** While in doubt, each process fetches the whole topic up to twice more, and sends its removals and tags. Records take a few more
round trips, and an open transaction holds up all partitions. On an overloaded machine, from 2% to 61% of the progress lines were fresh meanwhile, in three runs. A key that moves within about 200 ms of the change, before `ingest` has seen it,
or after six minutes, is not covered.

**Tests.** `GrowthTest` in `cli`, where the key that moves after six minutes is expected to fail, and `IngestFaultsIT.keepsTheTagsOfKeysThatMoveWhenAPartitionIsAdded`.
