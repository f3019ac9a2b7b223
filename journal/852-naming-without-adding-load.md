# Naming waiting writes without adding load

## The problem

A write that waits in a client made its whole space stale, since the cluster knew only its age. From level 7 a client can send a node the write itself. But writes mostly wait because something is full, and naming one sends it twice.

## What failed

The first version named all writes that were 200 ms old at once, up to 20,000. In the simulation of a client on a link of 5 Mbit/s, the offers held up the writes behind them, and 600 ended as unknown, where none had before.

The second let offers grow only while they were answered within 50 ms, and named nothing in an overload. On real nodes, 300 marks for one object then made a far query stale for over half of the time.
A node takes 20 to 200 ms to confirm a name, whatever its size, and a long queue for one object counted as overload.

## What was chosen

- While the Java client has next to nothing else on its way, an offer may be of any size.
- Otherwise, and always in Python and TypeScript, it has 32 writes at first. That grows fourfold with each quick answer, and falls back after a slow one. A link with a queue answers slowly, so names take next to nothing of it.
- New names have a budget of 5% of all writes, with room for a burst. That is for a slow cluster behind a wide link, where answers to offers stay quick.
- A name is kept for each write, and not for each call, since memory may excuse some writes of a call and not others.
- A write that is given up goes the same way as before, but after 200 ms and with its age. If it was named, it counts as first tried when its name is due again.

With 200 to 300 marks for one object on three real nodes that shared a busy machine, a far query was stale at 65 of 469 looks with the Java client, 7 of 496 with Python and none of 336 with TypeScript.
The Java run had only three cores, and gave its last marks up after 10 s. Its stale looks were not traced.

Whatever is not named counts as it did, so every failure here only makes more results stale.

## A stall is no overload

A sender that does not retry gave up its backlog once that was two seconds old, also if it was about to be worked off. After a stall of a second, that hit any cluster with less than about half of its load to spare.
`Overload` now keeps a backlog that is on course to be gone three seconds after its peak. This was found by reading, and is shown only by a unit test.
On real nodes before the change, at 700,000 writes a second, one stall of a second cost 75,000 refusals. A second one, while the host withheld five cores, became a true overload and cost 760,000.
