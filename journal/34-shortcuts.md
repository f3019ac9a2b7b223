# Taking work out of the gateway and the public port

## The problem

At the full load the query gateways took 2.2 cores and the public ports 1.7, and together they made half of the nodes'
garbage. The gateway spent two thirds of its time publishing, mostly in cache misses: each change led through a part, a plan
and a list of held pieces, only to be copied. A third of the port's time went to parsing and packing writes.

## Options for a change's way through the gateway

| Option | |
|---|---|
| Hosts send each stream a run of results, which is passed on whole | A moved query must not be heard of after its receipt, and 30,000 move each second. So the gateway would still check each entry, or every client would. Not built. |
| Parts and plans in flat arrays | Helps every query, and makes all the gateway's rules harder to read. Not built. |
| One row of five numbers for each query with one part | 95% of queries have one part. Anything unusual closes the row and takes the old way. Built. |

A row cannot fold two changes into one, so a backlog now goes out snapshot by snapshot.

## What else was removed

- **Copies.** A host's frame is read in the array that it arrived in, and a stream's frame is lent to gRPC from a buffer that
  is kept. One-shot answers are spliced, not decoded and encoded again.
- **Survivors.** A query that moves begins its old plan again. New objects would live for seconds, and be copied twice.
- **Parsing.** A write is checked and packed from its bytes, and its outcome is written into the encoded reply.
- **Calls.** Headers alone were a tenth of the port's time, nearly all for one-shot queries. Small ones now share a stream.
- **Frames.** A first result waits for the frame of the cut that its barrier came with. That costs it a few milliseconds.
- **A pool's chunks.** gRPC's own allocator mapped and freed a chunk for most large frames, which took 4% of both threads.

## Measured

`rush` at the full load on five nodes of one 32-core VM, with a profiler, one run each. The rest of the system changed between
the runs too. The first two fell behind, so they sent fewer results and woke less often than a healthy cluster does.

| Build | Gateway, cores | Port, cores | Gateway, MB/s of garbage | Port, MB/s |
|---|---|---|---|---|
| Before (`1192157`) | 2.22 | 1.72 | 579 | 700 |
| Rows, fewer copies, plans used again (`7be41c8`) | 1.48 | 1.70 | | |
| Writes from their bytes, and `Ask` (`b8bcc52`) | 1.31 | 1.48 | 214 | 208 |
| First results in due frames (`42c56fb`), on `stadium`, which adds to `rush` | 1.23 | 1.37 | | |

What garbage is left is mostly one array for each message that arrives, and each request's packed rows. A pool for the arrays
was not built: a frame's bytes can be held by a late query or a one-shot answer, and one early release would give a wrong answer.

## Late hosts in an overload

With `ahead` and saturated hosts, a tenth of the gateway's time went to finding the queries of hosts that were left out or
came back, and more to netting what they had missed. Each query then got an empty result. All were marked stale anyway. So a
gateway now waits 1 s for a host while the cluster sheds load, and sends no empty results. That was not measured alone.

## What a query takes

The limits on standing queries were fixed numbers, whatever the heap. These are the growth of the live heap for each query,
gateway and hosts together, on one node with 200,000 objects. The charges were fitted to them.

| Query | Bytes |
|---|---|
| 5 nearest | 1,400 |
| 5 nearest, 60 s ahead | 7,400 |
| 100 nearest | 7,200 |
| 1,000 nearest | 107,000 |
| Polygon of 6 corners | 1,300 |
| Polygon of 5,000 corners | 217,000 |

A node with a heap of 200 MB now takes 124 of the large polygons and refuses the rest.
