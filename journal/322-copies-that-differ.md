# Finding copies that differ

The upgrade to 0.4.0 could leave the copies of a shard different. They went on serving, and `status` showed nothing. A bug
in applying rows, or bad memory, would do the same.

## The design

The shards take turns of 250 ms by snapshot time, so all copies digest the same step without a message. A copy takes an image
of its table, hashes a slice of it at each tick, and sends the result to its peers. One that differs from two others discards
itself and fetches an image. With no majority for 2 s, the manager declares an outage.

Replacing the copy is not enough: regions keep what it has fed them. So all regions load anew.

| Option, none of them built | Why not |
|---|---|
| A running hash, updated by each write | It makes every report dearer, and does not see memory that changes by itself. |
| Hash the checkpoint's bytes | Right copies differ there. Each numbers its own sets of labels, and takes checkpoints at its own steps. |
| Hash a whole table at the step | 19 to 45 ms of the ledger's thread, for a shard of a fleet of 4 million. |

A false alarm stops a healthy cluster, so the digest covers only what callers see, and each id's slot. It leaves out derived
speeds, versions, dropped names and keys. A difference in those is found once it changes an object.

## Cost

For a table of 62,500 ids, a digest took a median of 306 ns of CPU for each id (208 to 913 in 30 runs), and 717 ns (697 to
1,055) with a quarter of them claimed by different holders. The cores were shared with a running cluster, and steal was 0.
A large table sits out turns, so a node with every shard hashes at most 33,000 ids a second, which is 1% of a core at the
first figure. A small shard is compared every 16 s, and one of a fleet of 4 million every 256 s. Until then a wrong copy answers.

## False alarms

The simulation fails if two digests of one step ever differ. None did in 300 seeds with 3,028 faults and repairs.
Clusters of four earlier packages (0.3.0 twice, 0.4.0, 0.5.0) took 149,000 mixed writes each, were killed, and started under
this code. Each node then confirmed 95 to 98 digests, and discarded nothing.

## Limits

A wrong copy that is copied to a new node before its turn can outvote the right one. A dispute is kept in memory, so after a
restart the cluster serves until that shard's next turn.
