# Logs and images in place

## The problem

The write path made about 600 MB of garbage a second at the full load (calculated from its arrays), and each logged byte was copied
three times on its way to the disk. A checkpoint stopped the ledger's thread for 0.8 to 1.5 ms for every 62,500 ids, and an export
held all its tables a second time.

## The log

| Write and sync, one run | CPU, µs | p50 | p99 |
|---|---|---|---|
| 100 KB through the page cache | 82 | 226 | 1,370 |
| 100 KB direct | 55 | 199 | 361 |
| 1 MB through the page cache | 193 | 548 | 1,607 |
| 1 MB direct | 90 | 548 | 799 |

So a record is encoded once, into aligned memory, and written directly. Each write is padded to whole blocks by a field in its
last record, which earlier readers skip. Writing the last block again would have saved 2 KB a sync, but a power cut could then
tear a record that had been acknowledged. The padding counts as logged, or a quiet cluster's log would grow to forty times its share.

Asking the file system for its block size at each open read the table of mounts, which was 2.5% of the write path at a fifth of the
load. It is asked once.

## Images

| Option | Against it |
|---|---|
| Copy the table between two steps | The stop grows with the table. |
| Copy a page before it changes | Reports are spread evenly, so two steps touch nearly every page. |
| Let the disk's thread read the live table, and append the old records afterwards | Races that the simulation cannot see, and a new kind of part |
| Copy a record before it first changes, and lay the pages out in slices on the table's thread | A test of a flag for each write |

The last was built. A slice is a megabyte, and that copy is the one into the disk's buffer, which was needed anyway. New copies and
exports use the same images.

## Answers

A node answered each gateway after the copies that feed, and again after the others. The second answer is nearly always known
already, so it now waits for the next round's, or 10 ms. That saves 20 packets a round among five nodes. It costs an ack one
round when the feeding copy cannot answer.

## When to sync

A sync waited for the gateways that had had a batch in the last step. With rounds on a fixed beat, a batch may come before that
step. Now each batch says when its gateway's next round begins, and a sync waits, for 2 ms at most, for those that are due.

## Together

At the full load on five nodes, by one profile of each build: packing went from 0.5 to 0.26 cores, and log and checkpoints took
0.50. These changes were measured only together, and beside changes to the threads and the transport.

## A copy that is away

On 200 machines, one ledger node was cut off for 5 s. Two seconds later all the others paused together, and grew from 600 to
1,370 MB. Each kept 2 s of batches for the absent copy, at 56 MB a second. Those outlived the pool that they had come from, so all
of them became old garbage.

Dropping them sooner for good would turn every pause of 300 ms into images, and a copy could then wait for a batch that nobody has
while the cutter still keeps its step. They are in the log anyway. So they now leave memory after 150 ms, and the node remembers
which record holds each. Only a peer that returns pays for reading them.
