# port-3: gzipped gRPC requests are unpacked on the network thread

**Found by** an independent try of the fix of hole-1, run by a model.

**How it showed.** 20 connections with a read token each sent one query a second, of 16 KB that unpacked to 16 MB. Results at
another node were stale in 80 of 212 lines.

**Cause.** gRPC's stream unpacked while the loop read it, and pacing counts only bytes on the wire. Of the same kind: one read
can bring hundreds of small gzipped messages, or the last byte of each of a thousand.

**Fix.** [Bounding the turn](bug-new-port-1-many-light-callers.md) left 8 of 214. Now gRPC hands the message on packed. The loop
takes up to 64 KiB of one message, and 256 KiB of one connection in a turn. The rest queues for its connection, counts as that
one's memory, and is parsed on one core for all. The find's script shows 0 of 213. Ten times as many made none of 208
stale, and 150,000 small ones 1 of 184.

**Cost.** A large gzipped request waits for one message of each other connection that has any. A small one is unpacked twice.
Gzipped writes stay on the loop, which answers for their time.

**Test.** `PackedTest`.
