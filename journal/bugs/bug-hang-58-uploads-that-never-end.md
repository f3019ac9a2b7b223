# A map's upload never ended

**Found by** the independent test of clients and connectors, run by a model, on real processes. A later such test showed the second case.

| How it showed | Cause | Fix |
|---|---|---|
| The future stayed open after `close()`. | The upload has a channel of its own, which `Calls.close` did not know. | `Calls.failAtClose` ends it with the other calls. |
| Behind a balancer, 4 of 9 puts were open 45 s after a node froze. | The upload asked whether its address answers, and a balancer's always does. | An attempt through a balancer that has stood still for 10 s gets another beside it. Once the file has left, it has a second more for each MiB. Each further attempt has twice the time. |

The first attempt is not cancelled, since its node may only be spreading the map. `seen` makes the copies safe.

**Rejected.** A probe on the attempt's own connection proves nothing, since balancers route each call by itself. A word from the node would need a streaming reply, which is another call.

**Cost.** Through a balancer, a map that spreads at under 1 MiB a second is uploaded again, three times at most.

**Test.** `MapUploadTest`.
