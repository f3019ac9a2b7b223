# The public port wakes for a round, not for each message

## The problem

At the full load of `rush`, the public threads of five nodes took 1.5 cores. A profile of one gateway's share (`benchmarks/stages
--nodes 1 -- --scale 0.2`) had 0.27 cores and 1,820 wake-ups a second, for 125 rounds. Every loop was woken twice a round only to say
up to when it had read, the accepting one and those without a connection too. Seven connections were spread over all loops. And each of a
client's messages, which come every 2 or 3 ms, woke one, though nothing leaves the gateway before the next beat.

## The steps

One or two runs each, on eight pinned cores of a busy machine. The cores include packing the writes, which was 0.06 to 0.07.

| Each with those above it | Wake-ups a second | Cores |
|---|---|---|
| Before | 1,820 | 0.27 |
| The first 32 connections stay on the accepting loop; empty loops are not asked; an answer may be 12 ms old, not 2 | 880, 950 | 0.24, 0.23 |
| A loop that is read often rests until 1.2 ms before the beat | 540, 500 | 0.19, 0.22 |

A resting loop is parked and not in `epoll`, so a sender wakes nobody, and a task wakes it with one system call where Netty's selector makes
two. It reads its sockets whenever a task has woken it. Freshness did not differ beyond the noise: p50 15.3 and 16.8 ms with the rest, 17.8 and 15.6 without.

| Not built | Why |
|---|---|
| Rest through the beat, and read once just before it | It would save about 125 more wake-ups, but a wake-up that is half a millisecond late would cost half a round's writes a whole round. |
| Actors write to the sockets themselves | It moves the system calls to the threads that every result waits for. |
| HTTP/2 and gRPC's framing of our own | At most the 0.13 cores below, of 10.5, for a second implementation of a protocol. |

## What is left

At the full load (7bae2e2, one profile) the public threads took 0.81 cores, where the aim was 0.4.

| | Cores |
|---|---|
| Checking and packing writes | 0.30 |
| The kernel: sending, receiving, sleeping | 0.10, 0.04, 0.08 |
| gRPC and HTTP/2, out and in | 0.07, 0.06 |
| Parsing and checking watches | 0.08 |
| Copying and counting writes; the rest | 0.03; 0.05 |

## Tokens

A caller who is not an admin had each write parsed twice more, to look for `RESTORE` and `FORGET`. An op may stand anywhere in a
message, so only a full parse is safe. The packer makes one anyway, and now asks there. To keep failing the whole call, as before, the pass
that counts the writes also looks at each one's first two bytes, where every encoder puts the op.
