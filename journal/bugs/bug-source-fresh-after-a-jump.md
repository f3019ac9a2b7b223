# A backlog looked fresh when snapshot time jumped

**How it was found.** An independent check, made by a model, read the code and scripted the case in `SourcesTest`. All nodes
restart with slow clocks, a source is 30 s behind, and the clocks are then set right. Results turned fresh, which lasts half a second at most.

**Cause.** A reader counts its lag back from a snapshot. After the jump that named a time which had been skipped. It lay between
two recent cuts, so the gateway took it for no older than the first of them.

**Fix.** A watermark is at least as old as the snapshot time between it and its cut.

**Cost.** After such a jump, a healthy source is stale until it has vouched for a time after the jump.
