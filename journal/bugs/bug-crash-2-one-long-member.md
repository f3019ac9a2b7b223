# crash-2: one report with long tags ended each gateway whose queries held that car

**Found by** the independent tests of queries and of stress, each run by a model.

**How it showed.** One write of 8 kB ran gateways out of memory, under 200 large nearest queries, 20,000 small ones, or 250,000 queries
by id.

**Cause.** A nearest query gave every slot the width of its longest member. And nothing bounded the results that streams held in one turn.

**Fix.** Members are stored at their own lengths, and the array shrinks again. All streams' unsent results share a sixteenth of the
heap. Past that, a stream with more than its share is treated as a slow reader: its queries that change are behind until they have been
placed again. Past half of it, such a stream starts no more queries.

**Cost.** A member whose length changes is moved within the array, which is compacted now and then. Not measured. Streams that change
by more than a sixteenth of the heap at once catch up over several cuts, and may be stale meanwhile.

**Test.** The two `oneLongMember` tests of `GatewayMemoryTest`.
