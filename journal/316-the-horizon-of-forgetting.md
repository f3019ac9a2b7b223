# The horizon of forgetting

After 30 days or `forget`, an old report brought a removed object back, and `restore` brought back its dropped marks.
Tests in `OpenLimitsTest` showed both. Bounded memory cannot hold every id, but it can hold enough to refuse.

## What is kept

The options were compared by arithmetic, and only the last was built.

| Trace | Against it |
|---|---|
| One time for each table | It refuses every unknown id with an older `fixTime`. The usual reason to run `forget` is that memory is full and `ingest` has stopped, so the next thing to come is a backlog of new ids, and all of it would be `invalid`. So would a replay of history. |
| Cells of times, chosen by the id's hash | With 16 KB a table, two cells an id and 100,000 forgotten ids, about 28% of other ids are hit. |
| One Bloom filter of 16 KB, and one time | Half of all ids are hit after 4 million were forgotten, and it never recovers. |
| Runs of 4,096 ids, each with a filter, its latest time and its highest version. The oldest merge into one time and version. | Four bytes for each slot, and 1 MB on a node from the first forgotten id of each shard. |

A full run mistakes about one id in a million. In `HorizonTest`, 10,000 forgotten ids are all refused, and 10,000 others with
the same old time all pass. The highest version gives a sender a way through: a higher epoch cannot be an old report.

The outcome is `invalid`, not `superseded`, since the table may be wrong about the id, and the caller should hear of that.

## What asking only about unknown ids would miss

- A mark, or an old removal, which has no time, makes the id known again. So the horizon is asked whenever an object has no place.
- An id that is back with a plain report has no version of tags, so an old report could set them. It is asked then too.
- A dropped mark is in doubt even if the id is back. That depends on when the backup was taken, so a restore now says so.

## Earlier formats

Old rows must leave no trace, or a copy that replays them would differ from one that loads an old checkpoint. The trace
begins with a table's first entry of format 5. A restore from before that doubts every missing id and mark, and the operator
can overrule it. Reports are not doubted in that way, since a backlog that spans the upgrade would be lost with no one to ask.

## Removals

A removal used to set a flag that kept out all marks of any backup for good. A new cluster that read its queue from the start
met old removals, so a restore lost `banned` and exited with 0. The removal's version now decides. In return a removed object
keeps the names of its dropped marks, as an expired one does. Replacing them by "unknown" would save that memory, but every
driver who had ever gone off shift would then need the operator's word in a restore.
