# One frontier for a gateway, and one way to repair a query

## The problem

Progress is per stream: "every query is exact through this snapshot, except these". A gateway's queries draw on many
hosts, which report at their own pace, skip snapshots when late, and lose messages. Regions split, retire, get mirrors
and die. All that has to cost well under a microsecond for each of 2,000,000 changes a second.

## Options

These were weighed on paper. Only the chosen ones were built.

| Question | Chosen | Not chosen |
|---|---|---|
| When is a change published? | At a snapshot that all awaited hosts have reported. One frame then carries a step's results and its progress. | As each host's frame arrives. Freshness for an unchanged query depends on the progress anyway, and each stream would get a frame for each host. |
| When does a new query start? | After its read barrier. The install names the floor, and the host waits for it. | At once, beside the barrier. It saves one message delay, but results below the floor would have to be kept, and a one-shot could not be answered and forgotten. |
| What repairs a lost message? | A new session, in which the queries are planned again. | Sending again. Both sides would keep what they sent, and the path that a restart needs would be the rarely tested one. |
| How does a query move or widen? | A second plan takes over with a reset. | Changing a plan's parts in place. It sends less, but needs a rule for each change at each stage of a result. |
| Who is left out when hosts disagree? | The late ones, if they hold under half of the parts or are silent. | Always the late ones. In an overload an empty region's host is the only quick one, and nobody else would get results. |

The price of the second plan was that a large area was sent whole again whenever one of its regions changed.
[Quiet plans](35-large-areas.md) removed that.

## What was wrong at first

An area's first result was passed on in pieces whenever a region called it incomplete. The index does that for small
areas too when many start at once, so a planned move would have marked them stale. Results are now held up to a size.

A one-shot answer was decoded whole, about 400 MB for a million members. Reading each region's changes newest first
tells a member's fate by the time that it enters, so the answer is now decoded a few thousand members at a time.

## How it was checked

`QueryGatewayTest` runs a gateway, four hosts and their feeds against a full scan, on a lattice where ties and objects
on borders are common, with restarts, pauses, lost and held messages, a slow subscriber and map changes. Two seeds in
200 found that a host kept parts for 5 s when the message that ended the last of them was lost, which held up a region's
retirement. A gateway now answers frames that it has no use for.
