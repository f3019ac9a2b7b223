# The bench's own limit

On `mixed` 7312 the bench's two generator threads were full and a second late, so the run measured the bench. That draw has 5,000 fleets, and seven tags on every report.

A loop that only derives and encodes its reports showed where the time went. The generator kept one `Tags` message for each set of tags. Finding it and writing it out followed six references, nearly all of them misses.

| ns for a report of 7312, both at once on a busy machine | Derive | Encode |
|---|---|---|
| A kept message | 451, 469 | 363, 376 |
| A reused list of shared strings, through `WriteBuffer.tags(List)` | 481, 513 | 192, 198 |

That is 17% less. An earlier run of the old code, with more pressure on the caches, took 700 and 530.
`CityTest` holds digests of two draws that were taken with the old code, and `WriteBufferTest` shows that both ways encode the same writes.

| Not built | Why |
|---|---|
| More generator threads | Each has a client of its own, so the load would change. |
| Threads that derive ahead of those that send | It halves each thread's share but costs more in all. It is the next step if `threadFull` shows again. |

A run now counts the seconds in which its generator was late, one of its threads was full, or its machine was. The last also counts when the servers share that machine and fill it.

At the full load, 7312 then had a lag of 114 ms at p99, not a second. But some thread of the client was still full in 4 s of 20, so that run still says that the client was a limit.
