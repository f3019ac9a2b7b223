# The check of 0.3.0

The promises were checked again at `3855ad4`, at the full load, in three runs that were each made once. **No run had a wrong answer, a lost write, an
unmarked late result or an answer from a minority.** 200 nodes met every target for a loss. 1,000 nodes missed those for the leader, a gateway and a zone,
and were still mostly stale 25 s after the zone had returned, when the load ended.

After two more changes, the run of 1,000 nodes with faults was [made again](#again-at-a7823c9), once, on smaller machines. **It kept every promise too, and missed every goal for staleness.**

## The machines

There were 200 virtual machines (AMD EPYC, OpenJDK 17) in three zones, 27 with four cores and 173 with two. [The last check](82-the-final-check.md) had 140 with one core, so
the figures do not compare directly. Their network is tunnelled, and their speed differs by up to a factor of two. Four more ran the bench's `rush`, and one ran `verify`, with its box far from the city.

A large machine had one node, with `-Xms1200m` added to its flags. A small one had one node with the default flags, or five or six with `STARLING_NODE_SIZE=small` and
`-XX:TieredStopAtLevel=1 -XX:CompileThresholdScaling=0.25`. The cluster chose the roles.

## The promises

| Promise | Evidence | Verdict |
|---|---|---|
| An acknowledged write survives lost nodes and a power cut. No object goes back, a refused write never applies, and an unknown one applies one way. | 50,912 applied, 11,970 refused and 8,904 unknown writes of `verify`. The oracle counted all 4,000,000 objects after each run. | Kept |
| Of racing claims exactly one wins | 4,422 races | Kept |
| Answers are exact, see earlier writes, and their snapshots never go back | 155,172 standing results and 47,751 one-shot answers of `verify`, and 50,262 answers of the bench | Kept |
| A result is under 500 ms old, or marked | 116,587 claims of freshness | Kept |
| A minority refuses within a second | 3,761 exchanges with cut-off gateways, which were not ready 0.7 to 0.9 s after their last ack | Kept |
| The Java client's results and changes agree with all that | 9,125 results, and 5,144 sums of changes | Kept |

## Without a fault

Times are in ms, and missed goals are in bold.

| Nodes | Seed | Freshness p50 / p99 / p99.9 | Ack p99 | One-shot p99 | First answer p99 | Stale share | Cores | Messages a second | Busiest thread over the mean, by CPU / with waits |
|---|---|---|---|---|---|---|---|---|---|
| 1,000, for 30 s after a warm-up of 70 | 83101 | 86 / 235 / 296 | 86 | 138 | 235 | 0.002% | 56.9 | 148,000 | 1.6 / 2.6 |
| 200, for 20 s after a warm-up of 60 | 83404 | 46 / 63 / unknown | 49 | **56** | 58 | Under 0.05% | 24.6 | Unknown | 1.8 / 1.9 |

- The only goal for the waits of 1,000 nodes is a p99 freshness of 250. The worst 10 s had 248. All 977 region nodes were loaded. In the warm-up,
  queries were stale for up to 1.2 s and 0.3 million writes were not applied; in that of the next run, 2.2 s and 2.5 million.
- The row for 200 is the start of the run with faults, so its waits are medians over each client's single seconds. The worst second had 88 for freshness, **62** for acks, **72** for one-shot
  queries and 74 for first answers. Acks were over 50 in a quarter of them.
- 34 of those 200 had clocks 2 or 3 s off for the whole run, a later leader among them. A small machine ran for 5 ms in every 50, from 10 s before the row's seconds. Freshness had a p99 of
  **108 to 246** for 4 s, until that machine had lost its regions. The other 181 region nodes were loaded.

## Faults

Machines were cut off silently, 10 s apart, and stayed away until all five returned. A zone was cut off for 13 s, from the bench too; `verify` reached both sides. Times are in seconds.
"Stale" is the longest spell of any query at the bench's four clients. "No acks" and "Copies short" are from `verify`.

| Fault | 200 nodes, seed 83404: stale | No acks | Copies short | 1,000 nodes, seed 83202: stale | No acks | Copies short |
|---|---|---|---|---|---|---|
| Goal for one machine | 1 | 1 | 60 | 2 | 2 | 60 |
| A relay's machine | 0.7 | 0.1 | | 1.7 | 0.1 | |
| The machine of the hottest region's owner | 0.4 | 0.1 | | 1.2 | 0.1 | |
| The leader | 0.7 | 0.4 | | **5.0**, then **2.1** | 1.3 | |
| A gateway | 0.4 | 0.1 | | **2.1**, then 1.3 | 0.3 | |
| A ledger node | 0.7 | 0.1 | 15 | 1.5 | 0.2 | 15 |
| All five return (goal: none stale) | **0.2** | 0.1 | | **5.1** | 0.2 | |
| A zone is cut off (goal: 5) | 3.6 | 0.5 | 8 | **6.1**, then **10.5** | 1.0 | 8 |
| It returns (goal: none stale) | **0.3** | 0.1 | | **11.1**, and stale until the end | 1.0 | |
| All lose power for 5 s | 15.5 | 10.7 | 11 | | | |

**200 nodes.** The zone had the leader. After the power cut, the first ack came 6 s after the restart, every write applied from 7 s on, and all queries were fresh
after 12 s, against a goal of 30. One more spell of 0.7 s followed. In all, 19.7 million of 360 million writes were not applied, nearly all in the power cut. The hottest region kept changing: the
lost machine had had it 40 s before, but not at that moment.

**1,000 nodes.** The stale share of the 130 s was 41%, and 18.0 million of 260 million writes were not applied. The bench's longest gap in acks was 2.1 s.

- The zone did not have the leader. The spell of 10.5 s began 8 s after the cut and lasted past the heal. Spells of 3.7, 8.1 and 11.1 s followed, with refusals for overload.
- The cause was not tested. The new leader was also a ledger node, and its machine was about 70% busy from then on, where it had been 40%. Over 250 regions were merged after the zone's loss, and many
  were split again. And 11 s after the return, three small nodes of that zone replaced large gateways for under a second.
- `verify` started 40 s before the first fault. With it, single seconds already had a p99 freshness of up to 376 ms, and spells of 0.3 s.

The relays were told by their rate of messages. A cut took 1.5 to 3.4 s to reach every machine, and refusals were judged from a second after that.
One more start of 200 nodes gave no figures: a mistake in a script left a seed node out, and no cluster formed.

## Not checked

- Changes after `a7823c9`. At that commit, only the run of the last section was made.
- Whether 1,000 nodes would have recovered from the zone's return under a longer load, at either commit, and a power cut of them.
- Lost, full or slow disks, a shard without copies, a slow machine in a central role, lossy and one-way links, clocks that jump, draining, upgrades, backups and TLS.
- The other scenarios, `--density 5`, 30 minutes, and the targets for cores and memory of a small cluster.
- The bench's final count says little about lost writes, since later reports replace them. The evidence for the power cut is that of `verify`.

## Again, at a7823c9

`6c4b1f4` and `a7823c9` followed. The second keeps votes off ledger nodes, and merges no regions for a minute after a loss. The run had 1,000 nodes, seed 83505, and 120 s after a warm-up of 70.
**The 173 small machines had one core, not two**, so the figures cannot show what the changes gained or cost. All else about the machines was as above.

| Promise | Evidence | Verdict |
|---|---|---|
| Writes survive, and apply as they were answered | 24,632 applied, 3,147 refused and 618 unknown writes of `verify`. The oracle counted all 4,000,000 objects. | Kept |
| One claim wins | 2,094 races | Kept |
| Answers are exact | 54,520 standing results and 24,061 one-shot answers of `verify`, and 15,495 answers of the bench | Kept |
| A result is fresh or marked | 35,816 claims of freshness | Kept |
| A minority refuses | 2,002 exchanges with two cut-off gateways, which were not ready 0.8 s after their last ack | Kept |
| The Java client agrees | 4,194 results, and 1,999 sums of changes | Kept |

Three machines were cut off 12 s apart, and returned together. Then a zone without the leader was cut off for 13 s. The columns are as above.

| Fault | Stale | No acks | Copies short |
|---|---|---|---|
| Goal for one machine | 2 | 2 | 60 |
| The leader | **2.3** | 0.7 | |
| A gateway | **3.0** | 0.2 | |
| A ledger node | **3.5**, then 1.0 | 0.2 | 15 |
| All three return (goal: none stale) | **1.5** | 0.2 | |
| A zone is cut off (goal: 5) | **11.7** | 0.6 | 9 |
| It returns (goal: none stale) | **3.8**, then spells of up to **2.9** until the end | 0.6 | |

- The stale share was 40%, and 13.1 million of 240 million writes were not applied. The bench's longest gap in acks was 1.2 s. "No acks" is that of `verify`'s Java client: single gateways
  on the majority's side gave none for up to 1.2 s without the leader, and 2.3 s without the zone.
- The cluster was late before any fault. In the 15 s before the first, single seconds had a p99 freshness of **261 to 490** ms at the worst client, and the stale share was 8%. In the warm-up,
  queries were stale for up to 9.7 s, and 1.7 million writes were not applied.
- It had not settled when the load ended, 37 s after the zone's return. The stale share from 5 s after the return was 47%. Gateways, ledger nodes and some 300 regions moved in that time.
- Both parts of `a7823c9` acted. The status was read every second under load, and showed a voter with copies only once, 19 s after the zone's return. That was not the leader, whose machine was about 50% busy.
  There were 1,762 regions when the zone was lost, and as many until the end.
- Without the zone, a node on a one-core machine became a ledger node, and kept copies until 25 s after the return. Whether that prolonged the staleness was not tested.

Not checked at this commit: the loss of a relay or of a region's owner alone, a power cut, 200 nodes, a run without faults, merges once the minute is over, and the upgrade that `6c4b1f4` mends.
