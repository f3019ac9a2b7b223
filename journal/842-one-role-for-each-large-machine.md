# One role for each large machine

## The problem

45 machines of eight cores had 32 gateways, 24 ledger nodes and 45 hosts, so packets grew with the square of the machines. At five times the full load they were 32% stale on 78 cores.
With 15, 12 and 18 pinned by `--roles`, they were 2.7% stale on 60. Each was one run of 0.7.0.

## The rules

| Question | Rule | Other options |
|---|---|---|
| How many gateways and ledger nodes | A third and a quarter of the machines, or as many as make 100 pairs with all nodes, if that is more. So ten machines have every role, 15 have eight and six, and 45 have 15 and 12. | A size at which roles separate would shed half of them at one join. By load alone, they would come 12 s late and cold. |
| What a loss changes | Nothing between the share of the members and that of the recent ones | Either count alone shifts a role at the loss, and again at the return. |
| When they grow | As before, but the limits for writes and rows are now for every two cores | At 500,000 writes for each, ten times the load would ask for 40 gateways. |
| Who has regions | Gateways and ledger nodes have none once the others have a third of the threads, counted as far as twins can be apart. They help again above 80% of those threads or of their memory. | Fixed shares would strand a load of dear queries on two fifths of the machines. |
| The round | 0.125 ms for each packet of the busiest node. With every role everywhere that is the old rule. | |

The shares hold from level 7.

## What it gave

`drill 45 calm --large 45 --cores 8 --density 10 --stands-for 500 --seconds 2 --warm-up 5`, one seed. It includes the parallel gateways, ledgers and hosts of the same release, so it is not this change alone.

| | Predicted | Drill |
|---|---|---|
| Gateways, ledger nodes, hosts | 15, 12, 18 | The same, with no `--roles` |
| Stale | No | No |
| p50 and p99, in ms | 70, 109 | 53, 91 |
| Cores | 68 | 75 |
| Messages a second | Under 80,000 | **165,000** |

The messages miss. 109,000 are frames, since each gateway now has five actors for queries, and every host answers each. Those of one turn share a packet, and the busiest machine has 13,000 packets a second.

## What went wrong

| Seen | Change |
|---|---|
| With all 40M objects in the first two seconds, the drill collapsed and did not recover within 4 s. Only 4 of 15 gateways stayed listed. | The drill's fleet now grows during the warm-up, as the bench's does. **Why the gateways were unlisted was not traced.** |
| Only 8 of the 18 hosts had the first map, since 32 *threads* were kept ready. They filled before the rest were called up. | 32 *hosts* are. The p99 of the first second fell from 240 to 123 ms. |
| The gateways' network threads were full, and results stale. | The drill charged a packet for each frame, where the real transport makes one write for each node. That was the model's fault, but the first row above rests on its correction. |

## Among 15

`drill 15 --cores 8 --density 3 --stands-for 300`, one seed each, on the same build.

| Gateways and ledger nodes | p50 and p99, ms | Cores | Messages a second |
|---|---|---|---|
| 15 and 15, as before | 58, 99 | 27.7 | 76,000 |
| 8 and 6 | 49, 88 | 25.3 | 57,000 |

With eight and six, a lost gateway or ledger node left next to nothing stale, but the ledger node's return cost a second. The faults were not run to their end in the wide layout, so that has no comparison.

Not run: a lost machine at ten times the load, and any real machines.
