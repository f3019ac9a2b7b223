# Reading the code against its libraries

## Problem
Defaults and contracts of gRPC, Netty and Jackson had been taken on trust. Their sources were read beside the server, and the
jars in use were disassembled where the stored source was older.

## What differed

| Library | What it does | What followed | Now |
|---|---|---|---|
| gRPC 1.85 | Keeps a method's single request back until the client's side closes, after the tracer has heard that it was read | 16 MiB a call outside the callers' budget | Every method is served as a stream |
| gRPC | Buffers a window of messages that nobody has requested | 4 MiB a call after a single request | A second request fails the call |
| gRPC | Completes a closed call only when its trailers have left | A client that never read again kept its share of the budget, so others were refused | Given back at the failure |
| gRPC | Checks a compressed message's size while it is parsed | `INVALID_ARGUMENT`, against the manual | `RESOURCE_EXHAUSTED` |
| Netty | Only the combined codec knows a reply to `HEAD` | A body after the headers, from 64 KB on | Only its length is sent |

The same reading showed that a one-shot answer left the gateway's count when it was handed over, and entered no other. Enough
slow readers of large answers could have filled the heap. It now counts against the callers' budget until it has gone.

## What held
Jackson's limits on depth, names and numbers give errors that name the byte, and huge exponents and 400,000 distinct names do
no harm. Its faults with surrogates were mended before 2.23. The Raft store meets MicroRaft's contract, and the data
folder syncs its directory after each creation, rename and deletion. So does `backup`. A failed sync stops the node and
is never retried, since Linux may have dropped the pages by then. Where MicroRaft itself had to be amended is in
[its own entry](05-raft-library.md).

Geometry uses no library, so a running node was compared with two. The places crowded at the poles, the 180th meridian,
antipodes and on a lattice of 1e-7 degrees.

| Against | Compared | Differences |
|---|---|---|
| GeographicLib 2.1, on the same sphere | 150,000 distances and their order, about half with 120 s of look-ahead | 0.05 mm at most, which is JSON's rounding |
| GEOS 3.14, `covers` | 1,000 polygons, a third with a hole, and 32,660 members | None |

## What stays
gRPC's own buffers for a call are outside the heap and the budget: a window coming in, and 512 KiB and a message going out.
The manual lists them. Linux's timeout on unacknowledged data also ends a connection to a node that is alive but has read
nothing from a full socket for 1.5 s. The protocols take that as any other loss.

## A wrong guess
The first fix for a second request was to ask for it and refuse it. Its test saw a bare `CANCELLED`, which is how the held-back
request came to light: the stored source of gRPC did not have it yet.
