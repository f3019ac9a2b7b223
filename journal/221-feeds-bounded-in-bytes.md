# Feeds that are bounded in bytes, and do not feed a stall

## A message of 338 MB

40,000 objects that share 64 long tags stopped a majority at every restart. A step of loading was bounded in slots, and each row carried its labels in full.

| Option | Verdict |
|---|---|
| Count bytes between shards | One shard of a larger fleet is still too large. |
| Cut the message into fragments | The link's queue holds 32 MB and drops the rest, so the session would start over for ever. |
| Send shared labels once in each piece | Needed, since the table holds them once too. Not enough for labels that differ. |
| Load a shard in runs of slots, with changes flowing for the slots so far, behind a window | Built, with the two above (`4271bb0`) |

A run can follow at any later snapshot because a row always holds the present state. Slots are the same on every copy, so a host can go on with half a shard at another node.

Changes have the same fault, which nobody had hit: a write of 40 bytes can move an object with 8 KB of labels over a border. They now go in fragments of 1 MB. Past 64 MB of long labels in one snapshot, the region is loaded anew.

A host whose window is full gets no queue at the ledger. It is simply not routed for, and later catches up from the history. The window also replaced a pace of 40 MB/s for contents, which was a guess at the network.

## A host left on a dead source

Seeds 71002472 and 71000363 were stale for over a second after one loss. Earlier faults had doubled the host's patience to 960 ms, and it took 5 s to halve. Meanwhile a silent session was renewed every 700 ms, which started the wait over.

Patience now follows the number of nodes that are shunned at present, up to 240 ms, and a node that fails in all its shards is left for all others too.

**A wrong guess:** doubling a shard's patience with each turn that did not help it. A test with shards that were stuck everywhere for a while then showed the same fault again.

## Silence is no proof of a loss

In the simulation with costs, five nodes near their links' capacity never recovered from one loss. Counting messages by kind showed ledger batches at 2.5 times their usual bytes, and 30 to 50 new feed sessions a second.
A host renewed a session after 700 ms of silence. That wasted all that was queued and had it sent again, behind the same queue.

Now a host's confirmation is answered in order behind the data, and only a gap in the numbers ends a session (`2d1ab5a`). Messages of an old session count as a sign of life.

| `FeedTest`, links late by 0.5 to 1 s for 5 s | Bytes, beside the usual |
|---|---|
| Renewing on silence | 3.6 times |
| Renewing on proof | 1.6 times |

The rest is probably sessions that are renewed to give up a shard. Rows name their shard, so the host could filter instead. That was not built.

## Timing constants

By the names of constants, `feed` had 12 and has 9. `region` had 10 and has 12, since helpers and loading need measures of work. `placement` keeps its 9. The judge of silent sessions is gone, and so is the hosts' list of bad links. `Sources` and `Strain` both stay: one compares copies with each other to choose one, and the other compares a thread's work with the clock to end queries.
