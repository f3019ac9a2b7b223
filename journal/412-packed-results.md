# Packed results, as built

[363](363-feeds-and-results.md) has the design, and [the manual](../docs/formats.md#packed-results) the layout. It was built in dbf46436, with these differences.

| In the design | As built | Why |
|---|---|---|
| A key of 4 bytes, with reset and count in the heads around a change | One varint holds the key and the kind. Reset and count are items too. | A change stays one range of bytes for all who pass it on. |
| Each result has its own snapshot | It has the frame's | Only a stream in order ever gives a change a later snapshot, and then it writes the ages anew. |
| JSON streams get no lean moves | They do | They keep their members anyway, and can copy the labels' text. |
| An entry's head has varints | It has 10, 14 or 23 bytes | The gateway steps through the entries twice, and no measure is rounded. |
| `Answer.packed` | Not built | By calculation it saves under one byte for a report. |

## Measured

These ran on a busy machine, so only the bytes are firm.

| | Before | After |
|---|---|---|
| Host to gateway in `SlowWayBenchmark`, with short ids | 4.0 MB/s | 2.7 MB/s |
| Changes out of the index in `rush` at 0.2, without lean moves or heads | 25 MB/s | 20 MB/s |
| That index, side by side on two cores | 2,335 ns an update | 2,286 ns |

What the gateway now spends on gRPC callers who do not ask for packed results was not timed.

## The client's tables: little gained

In a profile of `rush`, searching nearly full blocks was a seventh of the watch thread. Since b2c36ac5 a block has sparse cells that name dense slots.
In a loop over 100,000 results, the time for a change went from 452, 490 and 510 ns to 478, 473 and 462, which is within the noise. The search's own share
halved, and memory fell by 4%. Fetching is still over half: a change touches about ten cache lines, and a member of 75 bytes takes two or three of them.
At the full load the client's results take 1.1 cores. **The aim of cutting that is missed.** What [61](61-client-cost.md) proposes is still open.

## A twin in the gateway's zone

A gateway that always took the twin in its zone would override the shares by which hosts are levelled. It would also make every spare do
matching, and filling a spare's grids is dear. So `ZoneShares` bends the shares in each zone's view: its gateways take what their own
zone's twins have, and the rest elsewhere. Every twin's share over all gateways stays. This gains nothing for a box whose second twin is a spare,
which is the usual case, and it was not measured on a cluster.
