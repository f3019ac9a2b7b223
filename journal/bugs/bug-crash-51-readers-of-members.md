# crash-51: readers of one fence's members ended the nodes

**Found by** the independent test of guards and limits, run by a model.

**How it showed.** 300 callers each read a fence of 14,000 members once. Nobody was answered, writes stopped, and two or three of three nodes with 1 GB exited.

**Cause.** Inside a step, the ledger built every member for each caller, outside all budgets. The gateway took the slow node for silent and asked again at other copies, while the old attempts stayed for 5 s.

**Fix.**

- Callers who wait for one fence share a read, once the barrier has passed for each. Their answer is charged once, until its last reader is done.
- A step copies about 256 members of a shard for all reads together, and leaves the rest in one shared image. Pages are made as [`Sidework`](../1130-work-whose-size-a-caller-chooses.md), and are bounded in bytes too.
- An attempt replaces the one before, and is called off at the nodes that it has left. That is an ask for no shards, which 0.8.0 answers with nothing, so it needs no level.
- A reader parses 32 KiB at a time, where it was 512, and is charged for that.

The script's 300 callers are now all answered within 12 s. The writer, who reports every 0.5 s, had no gap over 0.7 s.

**Cost.** A caller who comes while its fence is being read waits for the next read. Reads get half of a ledger's thread at most. Over gRPC, members come in more and smaller messages.

**Test.** `ManyReadersTest`. Without the fix the ledgers sent 1,749,000 members for 300 reads of 3,000, and 223,500 in one millisecond for 100 fences.
