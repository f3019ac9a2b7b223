# Long rows and bursts

## The problem

At the full load, `pulse` had 15 million writes refused, and five nodes grew to 38 GB. Its ids have 56 to 64 bytes, every report
has four tags, and nearly 600,000 come in one tenth of a second.

## What fed the stall

These three were found by reading the code.

- A gateway sent every uncommitted batch again after 120 ms, so a slow ledger got more work. It now waits until none has been
  committed for that long, and sends only the oldest 8 MB.
- The log's direct buffer grew to a burst's size, and was dropped after it. Only a collection frees such memory. A sync is now
  written as records of 2 MB through one buffer that stays.
- The gateway's spare rows were too few for a burst.

We had guessed that they were the cause. With all three mended, a run still had 15 million writes refused, and 31 GB.

## What started it

That run took only 10 cores of 32. The disk took 739 MB a second, a sync's p99 was 757 ms, and even a Raft entry took 10.7 ms at
p50. A row of `pulse` has about 143 bytes, so the three copies need 860 MB a second before checkpoints, and all five nodes shared one disk.

| Option | Against it |
|---|---|
| A general compressor | About 280 ns a row at 500 MB a second (calculated), which is over twice what applying takes |
| Refer to the row before, in the same shard | A shard has about 50 rows of a batch, so most sets of tags would still be spelled out. |
| A dictionary that lasts across batches | A batch could no longer be applied, logged or passed on by itself. |
| A dictionary in each batch, of the beginnings of ids and the payloads that repeat | One more pass at the gateway and at each copy |

The last was built. It is tried only on rows of over 80 bytes, kept only if it saves a fifth, and rested for 32 batches if it does
not. So short rows pay nothing, and random ids with tags of their own next to nothing. Such a fleet still needs its bytes of disk.

`pulse` then took 229 bytes of disk a write, at a scale of 0.12, where it had taken 547 at the full load. Both figures include
checkpoints.

## Marks and restores count as ten

A mark takes 1.6 µs to apply, and a restore about as long, but the gateway's limit and the ledger's slices counted them as reports. On three
nodes with eight cores between them, restoring 1.5 million objects took 10.1 s and made a bystander wait 2.1 s. Counted as ten, it took
8.6 s, and the wait was 0.9 s. That is one run each, on nodes that had just started. The bystander was still marked stale for a
part of it, so the dear rows themselves are the next thing to make cheaper: they go through maps and protobuf's builders, and
make 3 KB of garbage each.
