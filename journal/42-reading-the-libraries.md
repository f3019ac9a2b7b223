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
folder syncs its directory after each creation, rename and deletion.

## What stays
gRPC's own buffers for a call are outside the heap and the budget: a window coming in, and 512 KiB and a message going out.
The manual lists them. Linux's timeout on unacknowledged data also ends a connection to a node that is alive but has read
nothing from a full socket for 1.5 s. The protocols take that as any other loss.

## A wrong guess
The first fix for a second request was to ask for it and refuse it. Its test saw a bare `CANCELLED`, which is how the held-back
request came to light: the stored source of gRPC did not have it yet.
