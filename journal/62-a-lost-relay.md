# A lost relay, and a new leader, among 1,000 nodes

## The problem

A relay's machine that was lost left its group stale for 3 to 11 s, and a lost leader everybody for up to 3.5 s. The goal is 2 s.
[58](58-losses-in-a-large-cluster.md) had only guesses. So every node got temporary log lines, for each long step with its stack, each
new feed session with its cause, and each gap between snapshots, and every machine logged its CPU twice a second.

All runs are at the full load on 200 machines: 21 to 27 with four cores, and the rest with one core and five or six nodes.
Each commit ran on other machines. A fault is `SIGSTOP` to a machine's nodes, and in the first run a partition.

## What the logs showed

| Seen | Cause | Change |
|---|---|---|
| A group stood still for 8 s, and its regions were rebuilt | The backlog fed on itself. The first ledger node to be heard again made all others seem to lag, so hosts turned to backups, and each new session voided the data in the relay's queue. | While most shards lag, none is left for a second. Patience grows with each turn in vain. |
| 5,500 new sessions just after an election | The same, after a pause in the cuts | The same |
| Five relays in turn on one overloaded machine | A cold relay was taken for a straggler, and its neighbour was next in line | A slow node's whole machine goes last. A new relay's machine is not judged for 10 s. |
| The successor was on the dead machine too | Its nodes were removed one by one, after 1 s | They go together, and a relay after 0.5 s. |
| 0.5 to 1 s went on finding gaps, resuming feeds and installing 20,000 queries again | The relay had taken messages with it | Senders repeat their last 850 ms through the new relay. |
| Every ledger node resumed all shards for all hosts when one was lost | Any change made a new session | New regions and added shards only amend a session. |
| Gateways and ledger nodes stood still for 30 to 80 ms at each change of the map | The tree of 1,800 boxes sorted its edges again at every level | They are sorted once. |
| A new leader took 550 ms to its first cut | Its code had never run | Followers rehearse that cut every 10 s. It then took about 100 ms. |
| A new leader of 200 moved 91 regions at once | It took the hosts that it had yet to hear for idle | It balances once it has heard all. This may be the unexplained 2.3 s of [82](82-the-final-check.md). |
| Writes were refused 2 s after an election | Reports that had queued at the leader looked like late hosts | Their age and delay are taken off. |
| Cuts stopped for 300 ms | The leader encoded the status for each caller | It encodes it once. |
| A healthy node was rested every few seconds | One late report counted for three rounds | It takes three reports. |

## Options for the relay

| Option | For | Against | Built |
|---|---|---|---|
| Every parcel through two relays | No pause at all | Twice the packets, and a relay's core was 55 to 70% busy already | No |
| Feed the group directly meanwhile | No cold relay | About 20 new connections for each host, and 3,600 packets a second for each core | No |
| One relay for each direction | Halves a relay's work, with no more messages | Twice as many machines hold a relay | Yes |
| Repeat the last parcels | No session is lost, in a planned change either | Senders keep 850 ms of traffic | Yes |

## Measured

The longest stale spell at one client, in seconds, one run for each row. Those with "about" are read from the logs. Only the last row's answers were checked: none of
14,822 was wrong, and the longest spell at any client was 1.96 s. The commits were rebased afterwards.

| 1,000 nodes | Seed | Relays' machines | Leader | Gateway | Ledger node |
|---|---|---|---|---|---|
| 0.2.0 | 9101 | About **2.7**, 1.3 | About **3.5** | | About 1 |
| Two relays, earlier removal (`6b3bfb7`) | 9102 | About **2.5**, 1.3, **17** | About **2.5** | | |
| No feedback (`a76ef11`) | 9103 | About **2.3**, 1.2, **2.8**, 1.2 | About **2.5** | About 1 | |
| Repeats, rehearsals (`a333c95`) | 9106 | 2.0, **2.8**, 1.1, 1.1 | 1.7 | 1.8 | **4.8** |
| Repeats in one parcel, added shards (`e489112`) | 9111 | 1.6, 1.1, 1.1 | 1.8 | 1.2 | 1.4 |

| 200 nodes | Seed | Relays' machines | Leader | Gateway | Ledger node |
|---|---|---|---|---|---|
| `a76ef11` | 9104 | **1.4**, **1.8** | About **1.2** | About 0.6 | About 0.3 |
| `a333c95` | 9107 | 0.7, **1.2**, 0.7 | 0.6 | **1.7** | 0.4 |

Without faults, single seconds of the last 1,000-node run had a p99 freshness of 190 to 350 ms, around the goal of 250. [The final check](83-the-check-of-0-3-0.md) had two cores on each small machine.

## The cost

It is not known. With 1,000 nodes, nine ledger nodes and six gateways, 0.2.0 took 40 to 45 cores in the first run, and `a76ef11` took 47 to 52 in two runs on other machines. Machines differ by more than that, and no
two versions ran on the same ones. On one machine with five nodes, both 0.2.0 and `3855ad4` took 10.5 to 11.5 cores, where 0.2.0 had once taken 7.4.

## What failed, and wrong guesses

- **That a successor's missing connections were the cause.** They cost little. The cold relay's core was saturated for seconds by the backlog and the new sessions.
- **Repeating parcels one by one** gave the cold relay 23,000 to sort, and one loss still took 2.8 s. Now it gets one for each sender and receiver.
- **Removing a relay sooner, alone,** did not prevent the worst run of all, with 17 s.
- **Gateways grew to 14** in that run, since new ones seem busy while they compile, and each multiplies the hosts' frames. They took ledger nodes, and the ledger
  moved onto the leader. Roles now grow only onto spare nodes, and gateways wait twice as long after growing. Six, nine and fourteen gave much the same p99.
- **One good run was not the rule.** [The final check](83-the-check-of-0-3-0.md) cut machines off, with `verify` beside the bench, and missed 2 s in five of eight single losses. In its first run the new
  leader was also a ledger node, so votes now move off those. Its second run had smaller machines, and does not show whether that helped.
- **Amendments broke the upgrade from 0.2.0**, whose nodes ignore them. [The local check](84-the-local-check-of-0-3-0.md) found that, and nodes now say that they take them.
- **A zone among 1,000 nodes** stays the worst gap. Copies, gateways and a third of the regions all move at once, twice. Untried: keeping copies off small nodes, and taking a returning zone back one role at a time.
- **Not cured:** the network of some machines paused for 200 to 300 ms every few seconds, and every query then waits for up to 220 ms.
