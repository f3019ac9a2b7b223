# Five times the density

## The problem

10,000,000 updates a second and 1,260,000 queries should be reached by adding machines, with the same waits. In each run the load rose from nothing in 110 s, from eight clients, and machines joined in the first minute. 30 had four cores, 30 had two, and any others one. Each row is one run.

| | Nodes | Roles | Change | While it rose | At the end |
|---|---|---|---|---|---|
| 1 | 20 to 60 | Chosen | `96f198f` | Up to 35% of the writes refused, for a minute | p99 248 ms and acks of 80, on 28 cores |
| 2 | 20 to 114 | Chosen | With [touched heaps](57-the-tail-on-200-machines.md) and moves in rounds | Collapse | 40 to 90% refused. No new region became ready for 130 s. |
| 3 | The same | Chosen | Large regions load around the relay | Refusals for 150 s | The whole load, but 25 to 90% stale |
| 4 | The same | Chosen | No relays, by raising `MOST_DIRECT_HOSTS` | Refusals throughout | Up to 30% refused. The ledger stayed at nine nodes. |
| 5 | 27 to 60 | Pinned | `15e17a7` | No refusal seen | p99 210 ms and acks of 106, on 33 cores |

The answers of the first and last runs were checked, and none was wrong. Rows 2 to 4 are read from single seconds at one client.

## What the runs showed

- **Row 2.** A relay on one core was sent the contents of its whole group, and dropped messages. Its hosts subscribed again, and the ledger scanned its tables for them without end. Contents are paced for each host, and nothing paced them for a relay. Such sessions now go directly while they load.
- **Row 3.** A relay on one core cannot carry twelve hosts' feeds and results at this load even then. Each was rested in turn, and the next of its group took over. This remains: give region nodes two cores.
- **Row 4.** One ledger node fell behind on its copies. That counted as 23 moves under way, so no copy moved, and the ledger does not grow while copies move. A slow node's copies no longer count, and an overloaded ledger grows regardless. Neither change has been through this run. Hosts were healthy without relays, but the row does not show whether that design is better.
- **Row 5.** The 30 region threads were half busy, and any hiccup took long to work off. Single seconds had a p99 of 70 ms when none fell in them. More region machines of two cores are the next thing to try.

CPU grows less than the load: 28 to 33 cores, against 8 on 20 nodes at a fifth of it.
