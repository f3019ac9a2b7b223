# One thread for a round

## The problem

Each actor had a thread and its own connections, so nearly every message woke somebody: 22,000 wake-ups a second with rounds of 8 ms. With its sockets and its cold caches,
a message cost about 75 µs. The floor has one thread for each node. But one thread cannot carry a heavy load, and a dear query must not delay a write.

## Options

| Option | |
|---|---|
| Merge fixed sets of actors | Right for one load only. |
| Move an actor and its sockets between loops | No hand-over in either state. But Netty's channels would change loops with writes pending, just when the node is overloaded. |
| Our own selector, which any thread may use | The JDK's waits in whole milliseconds and has no timeout for unacknowledged data, and TLS would be ours to write. |
| One loop keeps all the sockets, and a busy actor takes its turns on another thread | Chosen. Moving is one flag, and one connection for each node lets messages share a write. |

Only the last was built. Its price is a hand-over for each message of an actor that is apart. Such an actor no longer holds its senders back through TCP, so its mail is bounded and dropped.

## Measured

`benchmarks/stages -- --scale 0.15 --warmup 50`, in turn on 8 cores of a busy machine, before and with `826711b`. The wake-ups are counts. The cores are noisy: the index's, which did not change, fell by a quarter too.

| | Threads for each | One loop |
|---|---|---|
| Wake-ups a second of the gateway, ledger and hosts | 9,800 | 4,400 |
| Wake-ups a second in all | 22,000 | 13,700 |
| Cores in wake-ups, sockets and transport | 1.31 | 0.72 |

At the full load the host and often the ledger are apart, and five nodes make 19,300 wake-ups a second: 5,000 of the loops, 5,300 of those apart, 3,300 of the sequencers,
2,600 of the public ports and 2,500 of the logs. Wake-ups, sockets, transport, log and cuts then take 2.2 cores, against 3.0 before and an aim of 0.7.

| Cores, from one profile of a quiet run | |
|---|---|
| Sending and receiving in the kernel | 0.48 |
| Writing logs and checkpoints, and Raft's syncs (0.1) | 0.40 |
| Parsing and encoding messages, with one copy of their bytes | 0.27 |
| Waking actors that are apart | 0.19 |
| Waking the loops | 0.19 |
| The public ports' sockets and wake-ups | 0.24 |

Parsing takes about 8 µs a message, however small, since protobuf's builders run on cold caches.

## Frames

Arrays for arriving messages were a third of all garbage. They now come from a pool. An actor may keep a message for ever, so the record of what was lent holds weak references.
It first kept the last 512. A ledger node keeps twice that for a copy that is away, and those then became old garbage.

## Left to try

- A host wakes five or six times a round, and can do nothing until its last feed. If it could say so, the loop could take its short turns: about 0.14 cores.
- A gateway's orders leave in a write of their own, just after the feeds to the same node: about 0.07 cores.
