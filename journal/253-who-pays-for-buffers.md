# Who pays when the callers' buffers are short

## The problem

With 3,000 WebSockets that did not read, all 200 readers that kept up were ended, and most of the others stayed. The budget
refused whoever asked next, which is the active caller. A non-reader held up to a megabyte of frames before the gateway called it
slow, and its last line waited for room that never came.

## Options

| | |
|---|---|
| A limit for each connection | Any number is too small for a dispatcher and too large for 10,000 riders. |
| A share for each token or address | A balancer or a team's one token hides who is who. |
| End the largest | Simple, but a crowd of small non-readers would end the one large reader. |
| End those who keep the node waiting, then refuse new calls, and only then end the largest | Chosen. |

A stream whose socket has stood still for 2 s also reports an endless backlog, so the gateway stops working for it and ends it 30 s later.
Five seconds after any end, the connection is reset.

## Results

Three nodes of 1 GB on eight cores of a busy machine, one run each.

| | Before | After |
|---|---|---|
| 3,000 non-readers: of 200 readers, ended | 200 | 0 |
| Non-readers in `slowStreams`; still there after 40 s | None; most | 3,000; none |
| New riders and queries for 1,000 meanwhile | | All served |

`benchmarks/rude-callers` has other callers. A bystander's worst wait was 0.03 s beside floods of pings, 0.02 beside 100 half-sent bodies, 0.08
beside 60 unread answers of 100,000 objects and 0.17 beside 900 unread streams of 1,000, and it was never stale.

Four callers who sent only bad lines made it stale 92 times in 8 s: their bodies are live writes until they are parsed. Now what waits for
over 150 ms in a body that is mostly bad lines is refused, and holds nothing back. A run after that had one stale line.

## A crowd of connections

While 9,000 streams opened, a bystander was stale though none of its writes waited 500 ms. A log of each loop's time showed why: the
accepting loop set each connection up itself, in cold code, and so never found the kernel's queue empty. Its time fell 590 ms behind.
It now only accepts, and the other loops make the channels. Opening a stream also gives way to other callers' work. The lag was then
about 400 ms, spent waiting to be set up, with 2 stale lines against 18. Those two runs had a load average of 45 on 32 cores beside them.

That was still enough for the cutter to seal the gateway's log, which refused a write in both of two further runs. So on a crowded
loop, a connection that opens a stream is now set aside after its first bytes, until the others have been read. Of two runs, one held
with a worst wait of 0.31 s. The other had one refusal, one stale line and a wait of 0.55 s, at a load average of 57. What is left is
making and registering channels in cold code. Warming that at a node's start was not tried.

## What failed

300 non-readers that each watch 8,000 members still stall a bystander for 1 to 2 s. All their first results arrive within a second, and the
collector copies about 500 MB.

| Tried | The bystander's worst wait |
|---|---|
| As above | 0.9 and 1.4 s. The heap had full collections, since arrays for frames were counted by their contents and not their size. |
| Those counted rightly, and results freed as soon as a stream ends | 1.85 s, still with full collections |
| Workers turn frames into members at a 16th of the heap a second (b251ad7) | 1.84 s. Worse for others: half-built results waited for the node and not for their callers, so nobody was ended, and queries got 503. |

The frames and the gateway's own state come before that pace. The remedy is one pace of first results for all of a gateway's streams,
where today each stream has its own.
