# The final check

Speed and scale work had changed the code that the promises rest on, so they were listed afresh and checked again. Everything
but the last two sections is at a7cbbd2, and each run was made once. **No run had a wrong answer, a lost write, an unmarked late result or an answer
from a minority.** Several times missed their targets. The worst: 200 machines did not get their load back after a power cut.
[Two later runs](#again-at-e282086), after a fix, did get it back, but missed the targets for one lost machine.

## The promises

| Promise | Evidence | Verdict |
|---|---|---|
| An acknowledged write survives the loss of a node with its disk, and a power cut of all | All runs; the power cuts are in A and C | Kept |
| No object goes back, a refused write never applies, and an unknown one applies one way | 171,893 applied, 51,133 refused and 18,247 unknown writes of `verify` | Kept |
| Of racing claims exactly one wins | 15,003 races | Kept |
| Answers are exact for their snapshot, also while regions move | 601,378 standing results and 142,886 one-shot answers of `verify`, and 50,658 answers of the bench | Kept |
| A query sees every earlier acknowledged write, and snapshots never go back | The same | Kept |
| A result is under 500 ms old, or marked | 478,773 claims of freshness | Kept |
| A minority refuses within a second | 16,278 exchanges with gateways that had to refuse | Kept |
| Without any copy of a shard, the cluster refuses and says why | A | Kept |
| The Java client's results and its listeners' changes agree with all that | 29,772 results, and 19,401 sums of changes | Kept |
| One lost machine of 200 leaves no query stale for over 1 s, and three copies exist within 60 s | A: 0.9 s, and 19 s | Met |
| With 1,000 nodes, under 2 s | B: up to 3.7 s | **Missed** |
| Without a zone, the rest serve again within 5 s | A: 5.0 s, and stale again later. B: 11 s | **Missed** |
| A node that joins leaves no result stale | A: none for five nodes, 5.9 s for a zone | **Missed** for a zone |
| One slow machine of 200 leaves the waits as they were | C: stale for up to 2.1 s | **Missed** |
| After a restart of all, the cluster serves within 30 s | C: first acks after 11 s, but never fresh under the load. D: 2.7 s | **Missed** on 200 machines |

## The runs

A, B and C ran at the full load on 200 virtual machines with a tunnelled network, in three zones: 30 with four cores, 30 with
two and 140 with one. Four more ran the bench. `verify` spoke to six gateways, with its box far from the city, so that both
verdicts count. A cut takes about 1.5 s to reach every machine, so refusals are judged from 2.6 s after it began.

Times are in seconds. "Stale" is the longest spell of any of the bench's queries, and the other two columns are from `verify`.

### A: 200 nodes, `stadium`, seed 82101

The first five losses add up: each node stayed away until all five returned. The relay was told by its rate of messages.

| Fault | Stale | No acks | Three copies |
|---|---|---|---|
| The hottest region's owner is cut off | 0.7 | 0.1 | |
| A relay | 0.9 | 0.1 | |
| A gateway | 0.6 | 0.2 | |
| A ledger node | 0.2 | 0.2 | 19 |
| The leader | 0.7 | 0.4 | |
| All five return | 0 | 0.1 | |
| A ledger node loses power, and returns with its disk | 0.5 | 0.1 | 16 |
| A ledger node is killed, and returns with an empty disk | 0.3 | 0.1 | 13 |
| The leader's zone is cut off for 20 s | **5.0** | 0.7 | 12 |
| It returns | **5.9** | 0.1 | |
| A third is cut off for 16 s, with every copy of four shards | 19.7 | 15.6 | 16 |

- Most queries were stale again for 2 s, 13 s after the zone was cut off. The spell after its return began 11 s after the
  network had healed, when its nodes took work.
- Without the four shards, both sides refused. The majority's errors and `status` named a shard and its three nodes.
  Writes applied again 2 s after the heal.

### B: 1,000 nodes, seed 82102

| Fault | Stale | No acks | Three copies |
|---|---|---|---|
| A small machine with four nodes is cut off, the hottest region's owner among them | **3.7** | 0.4 | |
| A gateway | 1.2 | 0.1 | |
| A ledger node | **2.9** | 0.7 | 18 |
| The leader | **3.5** | 1.3 | |
| All four return | 0.4 | 0.1 | |
| The leader's zone is cut off | **11.0** | 1.6 | 8 |

- After the ledger node's loss the spells came back for 25 s, and 6.7 million writes were not applied.
- The zone was cut off only 3 s before the load ended, so most of its spell was without writes.
- `verify`'s queries span every region. Its start doubled the servers' CPU and left some results stale for about 15 s. That was a minute before
  the first fault, but these times may be worse than without it.

### C: 200 nodes, seed 82103

A slow machine ran for 5 ms in every 50, for 10 s.

| Fault | Stale | No acks | Three copies |
|---|---|---|---|
| A large region node is slow, and then another | 0.2 and 0 | 0.2 | |
| A gateway is slow | **2.1** | 0.1 | |
| A ledger node is slow | **1.9** | 0.3 | 15 |
| The leader is slow | 0.7 | 0.2 | |
| A ledger node pauses for 4 s | 0.2 | 0.1 | 14 |
| All lose power for 5 s | **60, until after the load had ended** | 16 | |

**After the power cut the cluster did not recover under its load.** Writes were first acknowledged 11 s after the restart. In the 38 s
that the load then had left, 16% of the writes applied, and nearly all queries stayed stale. Hosts fell up to 11 s behind, and
hundreds of regions were rebuilt, twice over. It was healthy 7 s after the load had ended.

The likely cause was read from the leader's log, and not tested. After the restart 187 nodes served as unlisted gateways, and the
status showed 188 as gateways for a moment. Only 26 went on standby while the load ran; a node with a stream does not. With nearly every node in
a central role, regions were placed on all 200, the ledger nodes and voters included.

### D: five nodes on one machine

All 47 steps of `verify/campaign` at `SCALE=0.01`, on 12 cores, with `verify`'s box in the city. After a fault of one node, `verify` saw at most
0.36 s stale, 0.49 s without acks and 4.8 s to three copies. With most nodes paused for 4 s, it was stale for 4.0 s. After all were
killed, it was stale for 2.7 s. One node refused a corrupt log of the sequencer, said why, and rejoined with an empty disk.

## Changes to tests

| Commit | Finding |
|---|---|
| 8f1fb26 | Its limits are unchanged. Seed 73100053 fails before it, for the reason given: the last status showed a node's old process, silent for 286 ms, and the new one stood by. With the wait, that seed loses that very node, and passes. The drill thus never starts while a newcomer waits for its turn. |
| 6f7f122 | Stricter: it watches a zone's return for 40 s and not 12, and has four more assertions. But it allows no stale mark in a return, which run A had, so the simulation does not show that fault. |
| f4e928a | As strict. The fourth child is the sweeper, and a second test kills the demo. |

## Not covered

- With 1,000 nodes: a zone's loss under lasting load, its return, restarts and power cuts.
- Whether C would have recovered under a longer load. A slow relay: the two region nodes were not known to be relays.
- In A to C, marks, claims and removals met the city's borders only through `verify`'s wide queries. Only the bench's oracle judged the stadium.
- The bench's final count says little about lost writes, since later reports replace them. In B and C it found 3,992,415 and 3,439,270
  objects, and the oracle allows the rest to be absent: a report expires after 30 s, and many were refused. The evidence for the power cut is that of `verify`.
- A power cut of all reached the large machines up to 3 s before the small ones.
- Clock jumps, full or slow disks, lossy and one-way links, draining, upgrades, backups, TLS, and the targets without a fault.

## Again, at e282086

Two changes followed: the Java client marks a query in `except` stale at once (79885ad), and a restarted node stays on standby
(e282086). Two more runs were made, once each, on the same machines and at the full load. **Neither had a wrong answer, a lost write or an
unmarked late result.** `verify` checked 50,731 applied writes, 4,452 races, 164,416 standing results, 48,579 one-shot answers, 125,106 claims of
freshness and 8,764 results of the client. The oracle checked 30,359 answers, and counted all 4,000,000 objects after each run.

The losses add up, as before, and the columns are the same.

### E: 200 nodes, seed 82217

| Fault | Stale | No acks | Three copies |
|---|---|---|---|
| A large region node is cut off | 0.6 | 0.1 | |
| A gateway, 10 s later | **1.6** | 0.1 | |
| A ledger node | 0.8 | 0.1 | 18 |
| The leader, while copies were still short | **1.6** | 0.5 | |
| All four return | 0 | 0.1 | |
| All lose power for 6 s | 17 | 14 | |

- **The restart's target is now met.** The first ack came 7 s after the restart, and every write applied from 8 s on. All queries
  were fresh after 12 s, but for 7% of them in one second, 4 s later.
- **The target of 1 s for one lost machine is missed twice**, where A met it. The gateway's 1.6 s was at one of the four clients, which
  shared its machine with `verify`; the others saw under 0.4 s. All four saw the leader's.

### F: 1,000 nodes, seed 82229

| Fault | Stale | No acks | Three copies |
|---|---|---|---|
| A small machine with five nodes is cut off, the hottest region's owner among them | **11.4** | 1.0 | |
| A gateway, 15 s later | **2.1** | 0.1 | |
| A ledger node | 1.0 | 0.1 | 18 |
| The leader | 1.6 | 1.3 | |

- **The target of 2 s is missed twice.** The small machine was removed after 1 s. But hosts on at least five other machines of its zone
  then fell behind, by up to 10 s, until their regions were rebuilt: "no copy of shard 28 has the changes that they need". Meanwhile 2.2 million writes were not
  applied. The likely cause, not tested, is that the machine held their relay, and that their feed did not catch up without it.
- The gateway was lost only 2 s after that spell had ended.
- **The warm-up was overloaded without any fault**, from second 29 to 72: queries were stale for up to 19 s, and 22.6 million writes were not applied. It began
  6 s before `verify` did, and was worst after. The 15 s before the first fault were calm, with no steal on the large machines, and over 6% on only one small one.

These two runs did not repeat a zone's loss and return, a slow machine, a lost disk or a shard without copies, and had no power cut of 1,000 nodes.
The cut-off gateways were also cut off from the clients, so a minority's refusals were not tested. Nothing aimed at `except`.

## Once more, after the last fixes

[The simulation](07-rare-seeds.md#after-the-newcomers-turns) and run F led to three more changes. One more run was made with them (the code of `e55bf24`), on 200 nodes
at the full load, with seed 82331. **Every promise was kept.** `verify` checked 22,117 applied writes, 1,910 races, 81,373 standing results, 19,688 one-shot
answers, 65,650 claims of freshness, and 2,855 exchanges with gateways that had to refuse. The oracle checked 17,453 answers, and counted all 4,000,000 objects.

| Fault | Stale | No acks | Three copies |
|---|---|---|---|
| A ledger node loses power, and returns at once | 0.3 | 0.1 | 14 |
| The leader is killed while copies are still short, and returns at once with an empty disk | **2.3** | 0.6 | |
| A zone without the leader is cut off for 18 s | 3.1 | 0.2 | 11 |
| It returns | 0.2 | 0.1 | |

A successor led 0.3 s after the leader was killed, but 1.7 million writes were not applied. The cause of that spell is not known.
With 1,000 nodes, this code has been through [the loss of three relays](58-losses-in-a-large-cluster.md#what-failed), judged by the oracle alone.
