# hang-27: a space within its rate was locked out

**Found by** the independent tests of spaces, of Kafka and of freshness, each run by a model.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After 40 s without links, a space at 81% of its rate was refused for 19 s more. | Writes that the outage refused were charged, and told to the other gateways in one sum. | A write that is refused at the door gives its charge back. | `WritesToASpaceTest` |
| A new limit of 100 a second refused 3 a second for over 30 s. | Writes from before the limit were charged at the new rate. | A gateway charges only what was written under a list of spaces with that rate. | `WritesToASpaceTest` |
| At 100 writes a second, `ingest` exited after four minutes with none of 60,000 records committed. | 50,000 records shared the rate, and each was given up after four minutes. | `ingest` reads the rate from the status, and takes two seconds' worth at a time. A job's refused write also waits on while others get through, unless it finds no room. That covers a rate that falls meanwhile. | `IngestLimitsIT` |
| A first watermark got 409, and all results stayed stale. | Its source was registered before its time was checked. | The check comes first. | `SourcesTest` |

**Tried.** Smaller polls did not help on real processes, because the merge of a first backlog gathers them again. So batches are cut after the merge.
A window that follows how many records were done of late needs no rate. But one record that waits for memory would then have stopped `ingest` after 100 further ones, and not after 50,000.

**Cost.** Each `ingest` asks for the status every 10 s. The shown rate misses up to a second's writes when the limit changes.

**What broke this fix.** An independent test, run by a model, found that it lost records. A batch whose records had all been moved ahead has no offset to commit, and `ingest` took it for empty. `IngestLimitsIT` has that case.
