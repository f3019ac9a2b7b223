# Time in a socket counts from when it was last empty

## The problem

A write's age began when the gateway had parsed it. With a gateway held to one core and four HTTP streams writing to it, a pinging subscriber at another gateway got "fresh" progress that was 5.6 s behind writes which the first one's kernel had acknowledged.

## Options

Only the last was built.

| | Why not |
|---|---|
| The kernel's timestamps on received bytes | Java cannot ask for them, and they say nothing of a sender that is held back. |
| Note the socket's unread byte count now and then | A tight bound on arrival, but a saturated sender waits in its own buffer without limit while the bound stays small. It also costs a system call for each socket. |
| The client sends its clock | Old clients do not, and no promise may rest on clocks agreeing. |
| When the socket was last known to be empty | Chosen. One poll shows it for all of a loop's sockets at once. |

## The choice

Each loop publishes the start of its last whole poll, or the time of an older backlog. A poll that sleeps vouches only for when it began, since a paused process looks the same. So the write actor's question wakes the loops, and an idle node pays one wake-up for each loop and cut.

A connection could hide a new write call behind any amount of other traffic, so a strict bound would let a restore or a large query make everybody stale. The way out is that the promise leaves out refused writes: a connection with no live writer is passed over after 50 ms, and live writes found in that backlog are refused. The same rule covers a client that reads no replies, and a stream's declared patience.

A live HTTP body is read 4 MiB ahead, as gRPC's window is. With 256 KiB, a sender with a megabyte always in flight would never have shown an empty socket, though none of its writes waits long.

## Results

Three nodes on a machine that was busy with other work, one run each.

| | Before | After |
|---|---|---|
| The worst "fresh" line in the case above | 5.6 s behind | 0.34 s |
| `verify --filler 200000`, 20 s | 243 `LATE_UNMARKED` | None |

## What failed

A new connection was passed over before its first read whenever it had waited in the accept queue, which refused exactly the writes that should have counted. It is now judged only after one poll.
