# A node, `ingest` and `forward` on hosts that lack something

**Found by** a model that ran all three on real processes, with one thing missing at a time.

| The host had | How it showed | Fix |
|---|---|---|
| A blocked log | By reading: `ingest` and `forward` wrote their lines on the threads that work. | They use the node's queue, for standard error too. |
| A read-only or full /tmp | A node hung up on an HTTP writer that reads its replies last. | Those wait in the data folder then, if that has 3 GiB free (`TempFolder`). |
| 64 or 100 open files | `NoClassDefFoundError` or `VerifyError` | The launcher refuses under 160, and says so. |
| 16 to 25 threads | `ingest` or `forward` hung, and could not even start the thread for SIGTERM. Netty and gRPC had logged the error and gone on. | `ThreadShortage` ends the job with the cause. |
| A `noexec` /tmp | [hang-53](bug-hang-53-noexec-tmp.md) | |
| A silent name server, and no address for its own name | All worked, with numeric addresses. | |
| A full disk, or too few threads for a node | The node exited and named the cause. | |

**Rejected.** `-XX:AbortVMOnException` would catch every swallowed error, but ends in a crash report.

**Cost.** A job with a stalled log drops lines beyond 4,096, and waits a second for them at its end.

**Tests.** `QueuedLogTest`, `HostIT`, `FullHeapTest` and `ThreadShortageTest`.
