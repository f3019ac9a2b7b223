# The balancers' recipes

Both recipes had been tested only against a killed and a drained node. Mock nodes that fail in other ways showed four faults.

| Fault | Cause | Fix |
|---|---|---|
| A repeated write read `refused` although it had applied | The second node knew only of its own attempt | The recipes send `Starling-May-Repeat`, and a node then says `unknown`. Not repeating writes would have shown each lost node to the caller. |
| Half a second of 503s became ten seconds of 502s | nginx left every node out for its `fail_timeout` | Each node is also listed as a backup that is never left out. `max_fails=0` alone would send every third request to a frozen node first. |
| The 256th WebSocket failed | nginx has 512 connections by default, and each takes two | 30,000 for each worker |
| A frozen node held requests for 25 s | It still accepts connections, and the limits on silence were those for streams | 2 s, since progress lines come every 100 ms. gRPC and a file's load keep an hour. |

The price of the last is that a query which takes over 2 s to begin its answer fails through the recipes as they stand.
