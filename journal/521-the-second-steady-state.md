# The second steady state among 1,000 nodes

## The problem

After the loss of the leader, and again when a lost zone's repair began, freshness stayed at a p50 of 200 to 300 ms with most queries stale. Acks and cores looked well
([265](265-the-check-on-200-machines.md)).

## How it was found

`cluster/simulate drill 1000 zone:leader --stands-for 100` showed a p50 of 289 ms and 4.9 city-seconds after the zone's return. So the drill got `--trace`, which names each second's
busiest actors. From the moment that the zone was removed, three to five **relays on small nodes were 55 to 99% busy**, for the 12 s until the drill ended.

Only nodes without another role could relay. Repair makes the spare large nodes gateways and ledger nodes, and a new leader hands over its groups. Either way
groups of 40 hosts went to nodes that share a small machine with four others. A full relay delays every host and every border query of its group. It is not on
the way of an ack, and a few full threads do not show among 50 cores. That fits all that was seen on real machines, but it is inferred: those runs kept no figures of the relays.

A second cause made it worse. A relay waited for every sender that it had heard in the last half second. So one late host, or a spare that had been asked once, cost all others
half a round on each round. A late ledger node that fed one host cost the whole group a round. The gateways then doubted those hosts too, and asked more spares.

## Changes

1. Large nodes relay first, even gateways and ledger nodes. A relay that gets such a role keeps its groups, so repair also loses no messages any more.
2. A relay waits only for the senders that were on time in the last round.

One seed of that drill, with the zone away for 12 s. The first column already has the round that [holds still](520-a-reserve-of-hosts.md#the-round). The second also has other
changes to failover from the same hour, and the two changes were not run apart.

| | Before | After |
|---|---|---|
| Calm, p50 and p99 in ms | 76, 104 | 74, 99 |
| The first three seconds of repair: p50; p99 | 116 to 118; 706 to 1,737 | 76 to 88; 122 to 165 |
| Their city-seconds | 0.22 | 0 |
| Busiest relay until the end | 99% | 61% |
| The zone's return: worst p99; city-seconds | 1,334; 0.58 | 420; 0.56 |
| p50 nine seconds after the return | 154 | 75 to 118 |

## What it costs

A lost gateway or ledger node may now take two groups' hosts with it until their relay is replaced. Their twins are in other zones. Without zones such a node relays for one group only, and counts as part of it.

At first a relay passed on what came late every 4 ms, which is up to twelve bundles in a round of 47. A collapsed cluster of 1,000 nodes sent 208,000 messages a second, and that
may have been part of it. Now a round has one bundle for late senders, and the rest go with the next round.

## Not done

- **Smaller groups for small relays.** It would help a cluster that has no large nodes, but every group costs each gateway two messages a round.
- **The return was still stale** for about 0.4 s. That came from the writes which the returning gateways still claimed to hold, and was mended apart from this. Besides, 330 hosts reconnect at once, ask for the contents of regions that they are about to lose, and seek the leader 9,000 times a second for 3 s.

## Wrong guesses

The round that shrank when hosts were lost was the only lead. It is mended, and the state came all the same. Nor had flow control ended it.
