# Past the ceiling

[The ceiling](115-a-ceiling-in-every-row.md) left three ways to fill a node with writes that no table refused. One message had no bound either.

## Heavy sets that spread

A table keeps a set of labels once, but each region with one of its objects keeps it again, and a report that moves an object has
no weight.

| Option | Against it |
|---|---|
| Count every set once for each holder, up to the regions of a node | A fleet with 10,000 light sets would count 880 MB where its regions take 44 (calculated), and be refused. |
| Charge moves against an allowance for each second | 40,000 objects that share one heavy set would be charged 460 MB a second, and have positions refused. |
| Count the distinct sets of all shards with a sketch | Each report to the leader would carry 64 sketches. |
| Count each further holder, up to 32, but only with what its set may take beyond 1 KB | Light sets can still take up to 1 KB an object more than was counted. That needs ids that were chosen by their shard. |

The last was built. A set of eight usual tags is light, so most fleets count as before. The standing estimate takes a label at what
the table's labels cost on average. At its worst case, a fleet with 20 shared tags would have counted 4 GB too much (calculated).

## Expired objects that return at one place

Refusing by place would be exact, but each batch would have to carry the boxes of full regions. It is a flag instead. Once a node
really holds 160% of its budget, which is 64% of its heap, no absent object gets a place anywhere. Estimates never raise it, since
it refuses a fleet's own vehicles. It acts after a report to the leader and a cut.

Present objects that all move to one point of a large cluster are still not refused. Positions come first.

## Rows that wait for a late host

They belong to the feed, and are bounded there.

## Outcomes

Each exception was a message with its error's text, up to ten times its row, and all that a turn had gathered went into one message.
They are now 15 to 45 bytes with a code for the text, and leave once there is a megabyte. One shard's part of one batch stays
whole, since its absence means that all its rows applied. So a message is no larger than a megabyte and one request's results.

## The limit moved into the batch

In each row it took two bytes, and had to be a floating-point number. The batch also names its rows' format, so a new meaning no
longer needs a free bit in every row.
