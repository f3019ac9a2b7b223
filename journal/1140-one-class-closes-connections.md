# One class closes callers' connections

**The problem.** About 40 calls close a caller's socket: timers, evictions, stops, errors, and Netty and gRPC themselves. A write counted only once it was read, so each of them could lose one ([late-51](bugs/bug-late-51-closed-on-unread-writes.md)).

## Options

| Option | Why not |
|---|---|
| Each closer looks for unread bytes first | That was the state. The library's own closes cannot be changed, and a write that crosses the close is missed. |
| Unread bytes fail a ticket in each space that the caller may write | A subscriber's unread ping would make every space of an open cluster stale for 10 s. A first request shows no role before it is read. |
| Let the protocol go on serving after the close | gRPC throws away what comes for a call that has ended, and a revoked token could go on writing. |
| Start a decoder at the close | It lacks the state of HPACK, the frames' borders and the line that has begun. |

These were rejected by reading, and not built.

## The design

`Connection` overrides Netty's lowest `close`, so every close reaches `Closing`, and no caller of `close` had to change.

1. The handlers behind the `WriteTap` hear that the connection is over, and nothing more leaves.
2. The node shuts its side down, and reads on until the caller closes, or for 500 ms.
3. It reads once more before it closes, since a stall can cover that timer too.

The tap was there for connections that are passed on. Now every connection has one. It gives each write a ticket with its rows, so only the results that the write could change turn stale, and only until its retry.
On HTTP/1.1 it sits behind the real decoder. On HTTP/2 it decodes the frames a second time, and copies only a message that is not yet whole.
A ticket has no rows only if the last read, of 256 KiB, leaves bytes over, or the sender had been held back and has not closed. It then covers the spaces that the last requests could write. A stranger gets 32 KiB to show a role.

## What went wrong on the way

- gRPC resets its open calls after it has closed the channel. With the close deferred those resets left, so callers got `CANCELLED`, and `recover` gave up when its node restarted. A run of `recover` on real processes found it. `doWrite` now drops all once a close has begun.
- A connection that lingered kept its place, so strangers at a node that stands by could keep others out. `PlacesTest` found it. Places are now freed at the cut.
- `SslHandler` gives a handshake up when it is closed, though its end may be unread, with a write behind it. `Connection.close` passes it by until the handshake is done.

## Cost

CPU of the port's threads in a loop against scripted ports, three runs each in turn, on four cores of a busy machine:

| | Without the tap | With it |
|---|---|---|
| A gRPC message of 100 kB | 118, 104, 86 µs | 128, 133, 136 µs |
| An HTTP request with one write | 30.5, 26.7, 27.3 µs | 29.4, 30.1, 28.3 µs |

That is about 0.3 ns for each byte of gRPC. The full load was not timed. A stop takes up to 500 ms longer if a caller does not close its side. Clean stops under load still made no result stale.

## What is left

A caller who is thrown out, for room or for a revoked token, is awaited only if it has written before. Otherwise a flood would hold its memory and files for 500 ms more. The same goes for any caller while files are short.
Such a caller's first write is missed if it crosses the reset, and so is any write that comes over 500 ms after a close. The kernel rejects those as it would if no node ran, and the assumptions say so.
