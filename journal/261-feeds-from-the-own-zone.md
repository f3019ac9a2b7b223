# Feeds from the own zone, and relays that stay

## The problem

Every host read from every ledger node. Among 1,000 nodes each of those sent 976 messages a round and was 55% busy. When one was 60 ms late, all hosts turned
to the next copy at once. Hundreds of regions were lost again and again, and `status` called the links bad.

## Feeds

With three zones each has a whole copy of the ledger on two nodes. A node's view now lists its own zone's copy first, if that is fit to feed.

| | Before | After |
|---|---|---|
| A host's sources | 6 to 8 | 2 |
| Hosts that a late ledger node reaches | All | A third, whose twins are in other zones |
| Hosts that must turn when another zone is cut off | All | None |

It has a price: all three copies look up each change's place, where one did. Routing took 0.9 cores at 200 nodes. Without zones nothing changes. To prefer a node's own
copies there was considered. It saves two fifths of the feed's bytes among five nodes and triples the look-ups, which about cancels, so it was not built.

Ledger nodes now grow by threes, since a zone that gets none is as busy as before.

## Relays

| Seen | Change |
|---|---|
| Groups went by a hash of the name, and the node admitted first relayed. So one one-core machine relayed for several groups, and was found short of CPU. | Groups go by the machine. Any large node of the zone may relay, for as many groups as it has region threads. |
| The first version of that dealt out all relays anew from the members. One lost relay then changed others, and each change loses what is on its way. | The choices are in the replicated state, and only an unfit relay is replaced. |
| The leader relayed too, and its machine carried 160,000 segments a second. | It hands its groups over once the cluster is calm. |
| Orders came 20 ms before the feeds, and the relay sent them alone after half a round. | They wait for a whole round. |

A host whose link to its relay is bad rests, and a resting host is reached directly. A host that falls back by itself was the other option. It would have been one more
judge of lateness, and no quicker than the turn to its twin.
