# What the ledger's time goes to

All figures are from a virtual machine with 32 cores and a load average of 50 to 120, so they are high and vary by a third from run to run.

## Cache misses

A node applies 1.2 million rows a second, to 230 MB of records in no order. `TableBenchmark` has that shape. In its profile, the first read of a record was the largest part of applying.

| Applying one row | CPU time |
|---|---|
| Each row looked up in turn | 1,050 to 1,120 ns |
| Up to 32 rows hashed, their index cells read, their records read, and only then applied | 470 to 480 ns |

The second was kept. The first is the same code without the loops that read ahead, and was not committed.

A wrong guess: that the probe's branches held up the reads of the records. In three runs side by side, a separate loop for those reads took 255 to 595 ns, against 282 to 457 ns without it.
Huge pages gave 242 to 416 ns in the same runs.

### Groups across entries

At the full load an entry had about 19 rows, so a group never filled. On the busy machine a dependent read of memory took 270 to 540 ns, and an independent one 12 to 15.
Since `d642efd` a group has 128 rows from all the entries of a step, and the sweep goes in runs of 64 slots.
Applying then took 1.3 cores of the cluster, against 1.7 in the run before, by each run's profile. That is 215 ns a row.

The ledger's threads took 3.2 cores at first, and take 2.2 to 2.6 now. **The aim of 2 was missed.** Of what is left:

| Part | Share |
|---|---|
| Waiting for index cells and records | 21% |
| The rest of applying: copying, reading and hashing rows, comparing ids, the history | 27% |
| Making the feeds' rows | 10% |
| Sending: to backups 7%, hosts 5%, gateways 3% | 15% |
| Receiving, waiting for sockets, the log's bookkeeping | 27% |

Two ideas were left:

- Pages of 4,096 slots spare a miss on each page's header. In three pairs of runs of `TableBenchmark` the difference was lost in the noise.
- The primary could tell its backups each row's slot, which spares them the hash and the index. By the profile that is 0.2 cores at most, and it needs a second stream that follows each cut.

## A slice that was not fair

The ledger applied 8,000 rows and then turned to its messages. Each slice began at shard 0. With 2 million writes a second on five nodes and one node killed,
steps piled up in the cuts of shards 59 and 63, the sequencer changed their primaries 3,576 times, and writes stopped.
The likely start was that a saturated node never reached its highest backups. The simulation could not show this, because work takes no time there.

Copies are now visited in rounds, and the sequencer's rule was fixed too. In the same run with both changes, the cluster went on at the full rate, with acks of 1.3 s at worst around the loss.
It had three copies of every shard again within 16 s.

## A measurement that misled

In both runs the whole cluster slowed for about 8 s just after Flight Recorder was started in one node, probably because that discards compiled code. Start a recording before the load.
