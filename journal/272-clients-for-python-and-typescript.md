# Clients for Python and TypeScript

The Python example took 113 lines to watch one zone with honest freshness, and did not fail over. Every team would have had
to write that, and more.

| Question | Chosen | Not chosen |
|---|---|---|
| Interface | JSON over HTTP, and one WebSocket | gRPC needs generated code, and a second copy of the keyed changes' logic in each language. These callers are not the fast ones. |
| Libraries | aiohttp, which has both; `fetch` and `ws` | httpx with websockets: two libraries, and a limit of 1 MiB to remember |
| Failover | The next listed server, after a second without fresh progress, doubling | The Java client's race between gateways: far quicker, and most of its 43 files |
| Staleness | Worked out from the clock whenever a result is read | A flag that a timer sets is wrong while the process or its loop is held up |
| Areas | Changes, merged in the client | Whole results: 100,000 members take half a second to parse in Python, so a large area would never be fresh |

With changes, a kept member's `ageMs` would be that of an old snapshot. So the clients give `fixTime` instead.

## The test of the dispatchers

The dispatchers print what they would show ten times a second, with the time taken just before reading the result. The check
compares that with what had been acknowledged 500 ms earlier, and so needs no allowance for a slow machine. With the limit
raised to 5 s in either client, it fails. One run had 88 rides, 12 of which lost their dispatcher, and 1,575 fresh and 56
stale readings.

## Times

Medians in ms of calls made one after another, on three local nodes with 100,000 objects and no other traffic. Nodes and
caller shared eight cores, and other work ran on the machine. The pace was 8 ms, which is what the small calls show. Plain
HTTP leaves out making and parsing the JSON.

| | Plain HTTP | Python | TypeScript | Java, on gRPC |
|---|---|---|---|---|
| Claim 1; 5,000 | 8; 33 | 8; 49 | 8; 42 | 16; 24 |
| Renew 1; 5,000 | 8; 22 | 8; 48 | 8; 36 | 16; 21 |
| Count a few; 100,000 | 8; 17 | 8; 21 | 8; 18 | 8; 24 |
| Ids: 1; 1,000 | 8; 8 | 8; 13 | 8; 9 | 8; 9 |
| An area of 100,000 | 163 | 542 | 333 | 155 |
| Until a watch of it is fresh (one run) | | 716 | 449 | |

A lone Java write takes two steps here, probably because its 3 ms of lingering make it miss the next one.
