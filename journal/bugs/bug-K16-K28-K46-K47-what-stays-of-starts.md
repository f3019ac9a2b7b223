# K16, K28, K46 and K47 stay open

Each has its test, which is expected to fail.

| Id | Why | Test |
|---|---|---|
| K16, a disk without one free byte | The node refuses to start, and names the file and the lack of room. [To go on is not safe](bug-crash-22-full-disks.md). To open read-only would need a node without a vote or a log, which is a new mechanism. | `SmallDiskTest` |
| K28, a tokens file that is slowly rewritten | A file that has been empty for two seconds looks the same whether its writer is slow or has revoked everything, and the manual promises the second within two seconds. Only the kernel knows whether a writer has it open, and Java can ask neither for a lease nor for the event of a close. To restart the second whenever the file's faults change would pass the test, but help no writer that is merely slow to begin, and let a file that keeps changing keep a revoked token. | `TokenFileTest` |
| K46, a write at a starting node | A small node was restarted four times, and got a plain write every 10 ms. In three, the first write that found the port open applied. In the fourth it ended `unknown`, and the next applied. So the port mostly opens after the node has joined. To open it only then, the node would be listed as a gateway while its port is still closed, and without a leader the port is needed at once. To hold the write would make results stale just as a refusal does. Neither was built. | `RestartsTest` |
| K47, the first write at a node that stands by | [Results were already called fresh without it](bug-known-36-first-write-at-a-standby.md). No cheaper way than 150 ms on all pongs was found. | `BalancerTest` |
