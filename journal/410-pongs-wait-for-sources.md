# Pongs wait for the sources

## The problem

A subscriber takes a result for fresh until the last answered ping is 500 ms old. Pongs spoke only of writes that had reached a
gateway ([330](330-sources-with-watermarks.md)). After a source's reader died, pings were answered for another 500 ms before the
gateway marked the stream. If the gateway fell silent just then, the result looked fresh while up to 1 s behind the queue.
`PongsTest` shows it.

## Options

Only the last was built.

| Option | Why, or why not |
|---|---|
| Progress carries the watermark's age, and subscribers subtract it | It is exact. But three clients, the map and `verify` would change, and a reader that somebody wrote from the manual would stay wrong. |
| A pong waits until the watermark has passed its ping | With a dead reader no pong would come. A caller who pings to see its own writes would wait for ever. |
| The same, but only until the ping is 500 ms old | Such a ping makes nothing fresh, so it may be answered. Neither the wire nor any client changes, and those of 0.5.0 are mended too. |

## What it costs

Without sources, nothing. With them, a pong is as late as the oldest watermark, and so is a new stream's first fresh result.
The time between pings now comes off a source's allowance, as it always did for writes: a subscriber who pings every 100 ms sees
stale moments once a watermark is 400 ms old.
