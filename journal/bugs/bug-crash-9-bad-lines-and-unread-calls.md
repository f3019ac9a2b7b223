# crash-9: bad watch lines fill the heap, and unread gRPC calls the direct memory

**Found by** the independent tests of the public port and under stress, run by a model.

| How it showed | Cause | Fix |
|---|---|---|
| 1,000 bad lines with names of 1 MB, on a stream that was not read, ended a node | Each error that waited counted as 300 bytes | It counts with its name and text. A round that may write many of them runs on a worker |
| One WebSocket message of 8 million bad lines hung a node, and then ended it | All a frame's lines were parsed before any was counted | A frame is handed on in pieces of 64 KiB, and the rest is dropped once the stream has ended |
| 200 gRPC connections that read no replies took 4 MiB of direct memory each | What came for a paused call lay in gRPC's buffers, outside every account | `Http2Load` counts it for the connection (hole-2), which is closed if it holds the most |

The callers' buffers now also charge the node's one account, and shrink to a quarter while that is short.

**Cost.** A connection that is closed for its untaken messages gets no reason.

**Tests.** In `ShortBuffersTest`: `errorsThatWaitCountWithTheirNames`, `theLinesOfALongMessageAreTakenAPieceAtATime` and
`messagesThatAPausedGrpcCallHasNotTakenCount`. `BudgetTest.whileTheNodeIsShortOfHeapCallersHaveAQuarter`.
