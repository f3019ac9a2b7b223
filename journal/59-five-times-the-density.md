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

## With chosen roles, again

These are other machines, and more of them, so the cores do not compare with those above. The load rose from nothing in 110 to 120 s, and all but 24 nodes joined in the first 25 s.
The commits were rebased afterwards.

| | Nodes | Code | Seed | While it rose | At the end |
|---|---|---|---|---|---|
| 6 | 24 to 120, 66 of them with two cores | `4402302` | 9108 | Refusals at each step of growth | Up to 95% stale. The eight clients were saturated, and the run was stopped. |
| 7 | 24 to 87, four cores each | `91fccc4` | 9109 | 49 million writes not applied | p99 310 ms, acks 126, 65 cores |
| 8 | The same | The same with no relays | 9110 | 13 million not applied | p99 162 ms, acks 138, 64 cores |

Rows 7 and 8 had 14 clients and ended with 21 gateways and 21 ledger nodes. None of their 39,853 checked answers was wrong.

- **Row 6.** Gateways grew only with their query threads, so six of them took 1.4 million writes a second each, and any pause of 300 ms filled their doors.
  They now grow with the writes too. The leader also stayed a gateway, through a mistake in that commit.
- **Rows 7 and 8.** At this load a relay passes on over 50 MB a second, and a cold successor cannot catch up. Direct messages were 2.5 times as many, on the same cores, and halved the p99.
  So a cluster with twelve ledger nodes or more and up to 128 region threads has no relays (`e489112`). Row 8 had none from the start; the switch in the middle of a run has only been simulated.
- **The waits are still missed.** In row 7's last 50 s no step of a ledger or writes thread stood out, so the acks wait in queues, on machines that were about half busy. The clients' own lag
  of 10 to 20 ms counts too. More ledger nodes would need more members, since they are a quarter at most. That was not tried.
- **Not explained:** for 400 to 700 ms after some planned changes of primary, hosts got no changes from the new one. Its disk may have been busy with other copies.
