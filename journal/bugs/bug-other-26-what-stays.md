# other-26: the documented costs of 0.6.0 that stay

**Found by** a model's reading of that release's records. None loses data or answers wrongly. Those below were judged by reading, and no fix was built.

Fixed are [the half-close](bug-other-26-half-close-at-a-standby.md), [the memory of former fields](bug-other-26-memory-of-former-fields.md), [the quiet `ingest`](bug-other-26-quiet-ingest-never-exits.md) and [the deletion of a space with many fences](bug-crash-21-a-step-has-no-bound.md).

| What stays | Why |
|---|---|
| [The first plain write at a node that stands by](bug-known-36-first-write-at-a-standby.md) may be refused. | Results were already called fresh without it. Only a link that never closes prevents that, which would take 150 ms of every failover's 500 in each cluster with such a node, used or not. |
| [A record refused for memory](bug-other-13-refused-record-blocks-ingest.md) holds up `ingest`. | Going on without loss needs a second durable queue, which is a feature. |
| `ingest` stops for up to 50 s after some faults of Kafka. | Presumably Kafka's client waits out its own timeouts. It ends by itself, and results are marked stale. |
| [One spot outgrows every heap](bug-crash-6-regions-outgrow-hosts.md). | Regions divide by place. Dividing one by id is a new design. |
| [Losing both hosts of a box](bug-lead-both-relays-lost.md) costs 9 s. | A shorter wait would rebuild regions at each pause. That is tuning for speed. |
| Very many puts of fences, or disks that recover under a large load, delay live writes. | Both are lack of capacity. The writes get true outcomes. |
| [Garbage counts as used memory](bug-new-strict-2-garbage-under-a-burst.md). | Only a collection tells it from live data. To admit work before one would end the nodes whose heap is really full. |
| [A release that frees nothing](bug-new-writes-4-release-keys-use-up-the-reserve.md) may be refused at full memory. | That entry proves that bounded memory allows no fix. |
| [A small busy fleet's log](bug-new-log-levels-too-high.md) exceeds four times its data. | It needs quicker checkpoints. The disk's room [now bounds it](bug-crash-22-full-disks.md). |
| HAProxy and nginx have limits. | They lie in those programs. |
| One machine got most votes after another was replaced. | [It is no bug](../491-nothing-waits-for-everything.md): one of two machines must have most of three votes. |
| The `verify` of 0.5.0, and releases by clients of 0.4.0, fail. | They send releases without a key. To take those would bring back [wrong-8](bug-wrong-8-late-copies.md). |
| Three old scripts showed their bugs on crowded cores. | [They passed with more CPU](../673-the-published-scripts-on-0-6-0.md), and were not run again for this entry. |

## Tests for the rows on clients and `ingest`

| Row | Test, or why there is none |
|---|---|
| A given-up write that another sender makes good | `test_backlog.py` expects the failure. A fix would have to ask a node about each. |
| An election begins the wait for `ingest` anew. | `SenderBehindTest` expects the failure. A fix would put the wait's end into the cuts. |
| Reports wait behind refused tags. | Any other order would break the promise that an object's writes apply as they were called. `test_a_report_counts_behind_one_whose_tags_find_no_room` shows the wait. |
| A link that breaks for half a second costs 1.4 s. | [The write really takes a second](../372-freshness-and-clients-tried.md), so the mark is true. Showing it takes lost packets and real timers. |
| `ingest` stops for up to 50 s. | It takes real brokers and their timeouts, so no test can be quick. |
| A watch thread falls behind. | It depends on the machine's speed, as do the delays after many puts or stalled disks. |
