# The public interfaces: one port, and workers for HTTP

## Problem
Callers get one address for JSON over HTTP and for gRPC. gRPC carries the full load, so it must not pay for HTTP. HTTP
brings bodies of 100 MB and results of a million members, which must not hold up a shared event loop.

## Choices
These were decided by reasoning. The alternatives were not built.

- **One port, through grpc-netty's protocol negotiator.** The first four bytes choose the protocol, and the handler then
  leaves the pipeline. The price is grpc-netty's `Internal*` classes, which an upgrade may change; the socket tests would
  show that. A second port, found through the first, would cost every client a step and every operator a firewall rule.
- **gRPC runs on the event loop, and HTTP on workers.** An HTTP request holds a thread only while it has work or waits for
  a slow reader, so a huge line is written with ordinary blocking code.
- **Unread write replies go to a temporary file.** Many HTTP libraries read nothing until they have sent all, so
  back-pressure alone would deadlock them, and the replies to a million lines take about 90 MB.

## Each feature through each interface
`benchmarks/Interfaces.java` at commit 1525ab3: 3 nodes on 24 cores of a shared machine, 200,000 objects, one run, each
figure the median of 5 calls. Small requests mostly wait for cuts.

| Feature | HTTP, ms | gRPC, ms |
|---|---|---|
| 1 updates | 17.9 | 24.0 |
| 1 marks | 19.7 | 24.6 |
| 10000 updates | 55.3 | 47.2 |
| 10000 marks | 61.9 | 62.6 |
| nearest 5 | 10.3 | 13.4 |
| nearest 5, 60 s ahead | 10.9 | 19.8 |
| nearest 1000 | 19.6 | 17.6 |
| nearest 1000, 60 s ahead | 14.9 | 18.7 |
| nearest 5, 10000 excluded | 20.5 | 20.8 |
| circle of 200 m | 10.1 | 9.9 |
| circle of all 200000 | 446.8 | 384.0 |
| polygon of 5 corners | 9.3 | 10.6 |
| polygon of 50000 corners | 34.3 | 20.5 |
| get | 10.1 | 10.5 |
| first result of 1 watch | 20.2 | 20.6 |
| first results of 10000 watches | 184.4 | 113.7 |
| first result of a watch of all 200000 | 444.1 | 162.1 |

The worst gap between the interfaces was the first result of a huge watch, at 2.7 times. The first guess was the JSON
writer, which took only 53 ms of CPU for 200,000 members. A profile showed the collector copying the parsed members, and
cache misses when they were read again. These are later runs, on two nodes and five shared cores, one run each:

| How HTTP holds a member | Watch of all 200,000: HTTP, ms | gRPC, ms | One-shot of all: HTTP, ms | gRPC, ms |
|---|---|---|---|---|
| Encoded, in one array (`b8bcc52`) | 405 | 148 | 207 | 189 |
| Encoded, with its JSON made on arrival (`944993e`, kept) | 393, then 300 | 101, then 142 | 197, then 146 | 121, then 116 |

A reader that only counts bytes got the line after 349 to 422 ms with the first, and 284 to 369 ms with the second. The
line is 24 MB, and cannot begin before the result is whole, since a member may still leave.

The next guess was the collector and the cache misses, to be mended by pages of members. A profile on a quiet machine said
otherwise: making the JSON was 60% of the worker's time, mostly the generator's names and state, the table of keys 20%,
and writing the line 13%. The gateway sends the next piece only when the last is done, so the 60% was on the way.
Members now go into a byte array without the generator. Pages were not built.

One node on 8 cores and the caller on 4 others; the median of 7 watches of all 200,000, in each of two runs:

| Members are written | HTTP's first byte, ms | Its last byte | The line as a Java string | gRPC, ms |
|---|---|---|---|---|
| By the generator (`88ed794`) | 94, 94 | 133, 138 | 145, 156 | 69, 69 |
| Into an array (kept) | 71, 73 | 112, 104 | 126, 127 | 66, 63 |

**The line now starts within 10 ms of gRPC's last frame, and ends at 1.7 times its time.** The rest is 24 MB through the socket and the
caller's HTTP library. Half of the earlier gap came from the busy machine.

## Cost
- **HTTP writes.** A `curl` of 1,000,000 updates (168 MB) took 2.1 to 3.0 s over three runs. In the first, the workers and
  event loops used 3.25 s of CPU, checking and packing included: about 310,000 updates a second per core.
- **gRPC writes.** With a stub in place of the ledger, batches of 1,000 cost the event loop 0.33 to 0.54 s of CPU for
  2,000,000 updates once warm, parsed, checked and answered. That leaves out the router's packing.
- **The whole gRPC path at the full load** is in [the gateway's and the port's costs](34-shortcuts.md).

## What failed
A client that shut its side down after the request lost the last answers: 72,365 of 100,000 reply lines arrived. The
connection closed when reading was resumed after the end of the input. The socket tests found it, and reading now stays
off.
