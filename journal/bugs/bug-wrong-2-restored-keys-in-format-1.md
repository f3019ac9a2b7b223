# The upgrade from 0.3.0 lost marks and invented claims

**Found by** the independent test of the operator's tools, run by a model.

**How it showed.** A 0.3.0 cluster was filled by `restore`, and upgraded while those rows were still in its log. 955 of
1,000 bans were gone, and 483 of 500 free cars were claimed. Where one copy had a checkpoint and another the log, the
copies gave ids different slots, so answers lacked cars and nodes stopped.

**Cause.** `Format1Table` is a rewrite of 0.3.0's effects, and lacked the branch for a restored key. It took that row for
an object without labels, and never stored the key.

**Fix.** The branch is back. To find any other gap, `RecordLog` had the packages of formats 1, 2 and 3 pack and apply
random logs of every kind of row. Today's code replayed 30 logs of each, from their start and from each checkpoint.
That showed two smaller differences, also fixed:

- A restore of a newer release's backup left fields in the log that the older release had ignored, such as holders. The replay used them.
- A replayed key of format 2 got a conflict's reason, which the same key in a checkpoint lacks.

Now all 90 logs agree after every step. Damaged rows were not compared. Folders that 0.4.0 has converted stay as they
are, since their old files are deleted; the changelog says how to recover. The fix costs nothing.

**Test.** `ReleasedLogsTest`, with one log of each format.
