# What a report pays on its way to the feed

**Problem.** At the full load, checking and packing took 1.1 cores against a budget of 0.35, applying 1.8 against 0.8, and the feeds 0.8 against 0.3.

**Result.** Checking and packing now take 0.8, and applying 1.3. Those are single profiles on a quiet 32-core machine, and rounds grew from 8 to 12 ms between them, so not all of the gain is from this page. The feeds are as they were. **All three budgets are missed.**

## The prices

From a profile of five nodes with 1.6M reports a second and hardly any queries, on twelve cores of a busy machine. It has the first two changes below. The floor's loops take 25 ns for the gateway, 52 for each copy and 20 for the feeds.

| Stage | ns for a report | What the floor leaves out |
|---|---|---|
| Gateway | 110 | Fetching the handle: one miss in a table of 70 MB, and a search |
| | 80 | Choosing scales and encoding the batch, and the check of the handles |
| | 50 | Two hashes of the id, and sorting by shard |
| | 40 | Decoding and checking the request |
| | 35 | Renewing handles |
| Each of three copies | 65 | Fetching the record, which has the id beside it |
| | 65 | Storing it, with 15 for the history of changes |
| | 35 | Decoding entries of about 50 rows |
| | 25 | The one report in a hundred that changes tags, and the next of its object |
| | 20 | Hashing the id again, to check the handle |
| Feeds | 145 | Reading the record again, and finding its regions |
| | 105 | Sorting, encoding and sending |
| | 85 | Decoding at two twins |

The same code takes about half of that in `WritePathBenchmark`. No item is over a tenth of the whole, and the three largest are memory that was last touched seconds ago.

## What was kept

Both builds ran in one process, round by round in turn, with 2M ids. The figures are medians in ns for a row. Two processes side by side differed by a third, and were of no use.

| Change | Fleet | Before | After |
|---|---|---|---|
| A request's pieces share its rows, and it is checked column by column. A request of 1,000 reports is two pieces, and each had been copied row by row. | `rush` | 150 | 69 |
| The batch copies no id that has a handle, and rows move as words. | `rush` | 136 | 120 |
| `SteadyReports`, with no search for the id of a row that has a handle, and less fetching | `rush`, in the order of arrival | 119 | 84 |
| | `rush`, at random | 176 | 156 |
| | Three tags on each report | 445 | 340 |
| | Phones that count by the clock, which are never steady | 228 | 237 |
| Tags are sorted by their first words. | Six tags | 404 | 339 |
| Listed tags are spelled out as words, when a copy decodes them. | Six tags | 295 | 269 |

`SteadyReports` is a second copy of a few rules, which [232](232-what-applying-waits-for.md) had rejected for a gain of 5 ns. The limits on inlining have since made the general way dearer. `HandlesTest` compares whole images of the two ways after every entry.

**The client sends in bursts.** While calls keep coming, its thread wakes once in 3 ms and gives all to one gateway. In `benchmarks/client` a write took 187 to 191 ns against 224 to 246, in three runs each. At the full load the library took 2.34 cores against 2.42 and the p50 rose by 2 ms, in one run each. The nodes gained nothing that showed, against our guess of 0.3 cores.

## What was not kept, or not built

| Idea | Why not |
|---|---|
| A dictionary that compares short tags without a loop | 3 to 4% of encoding, which is within the noise |
| Handles in the client | It moves the gateway's miss to the client, and a gateway still needs the ids of failed writes. |
| Each shard through one gateway | By estimate it saves the nodes 70 ns, with smaller tables and five times larger entries, and costs the client 40. Every call would wait for all gateways. |
| The print in the record, and the id elsewhere | About 40 ns on each copy, by estimate. It needs one seed for the cluster, and so a new format. This is the next thing to try. |
| One layout from the client to the region | Decoding and encoding are a quarter of the whole. Fixed widths would about double the bytes on links and disks. |
| Remembering each object's box | Finding it takes 18 ns, and the record has no spare byte. |

Tags on every report cost far more: `mixed` 63773 takes 2.3 cores for checking and 3.6 for applying. Each hop spells out every tag, and each copy fetches the stored set to compare it. A gateway that remembered a hash of each object's tags could leave out those that have not changed, which needs a new kind of row.

A gateway that misses cuts for 120 ms still spells out all its open writes for the sieve, also when the cuts are late for everybody. That took 0.7% of the nodes' time in an overloaded run.
