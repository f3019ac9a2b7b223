# crash-1: a stream that closed while an area waited was never freed

**Found by** the independent stress test, run by a model.

**How it showed.** A reader opened 10,000 circles and hung up, again and again. A gateway of 1 GB ran out of memory after 46 streams.

**Cause.** Areas leave the queue for first results only when their stream has credit, and a closed stream earns none. One waiting area
kept the whole stream. A stream that was open but did not read kept its ended queries in the same way, and queued a replaced one again
each time.

**Fix.** Ten times a second the queues forget the plans that wait no longer, with or without credit. A plan is queued once. A closed
stream lets go of its names and its unsent results. The gateway's other lists of plans were read for the same mistake, and all drain.

**Cost.** One pass over the waiting areas every 100 ms.

**Test.** `GatewayMemoryTest.aStreamThatClosesBeforeItsAreaStartsIsFreed`.
