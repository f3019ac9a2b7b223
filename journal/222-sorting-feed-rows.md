# The cost of a feed row

Feeds took 0.4 cores at the full load, against a floor of 0.03, and made 16% of all garbage. Each twin's row was encoded separately, and copied out of its buffer into a message of its own.

## The limit

An update reads 12 bytes of history and a record that is in the cache, goes down five levels of a tree, and writes 37 bytes for each of two twins. That is about 25 ns while the buffers are in the cache.
They are not: between two rounds the tables and the index pass through it. So the count that matters is that of lines touched, and of misses that wait for each other.

## Options

`FeedBenchmark`, in nanoseconds at the ledger for each update. It includes encoding the messages. Each pair ran in turn with builds paused, but the machine was shared, and repeats differ by a third.

| Hosts, boxes, round | A reused buffer for each region (`4271bb0`), warm and cold | One buffer, sorted into the messages (`1260e1f`) |
|---|---|---|
| 5, 30, 8 ms | 85 and 173 | 73 and 128 |
| 200, 400, 16 ms | 223 and 252 | 126 and 211 |
| 1,000, 2,000, 32 ms | 534 and 534 | 357 and 362 |

A region's buffer lay six references away from the tree's leaf, and 60 or 4,000 of them were written in no order. The second design writes each row once, notes who gets it in a flat array, and scatters the rows when all sizes are known.
It gained less than expected on five nodes, where the profile is now flat: the tree has 19%, and the scatter 13%.

The hosts' end takes 18 ns warm and 43 cold for both twins. With 1,000 hosts it is 500 to 700, nearly all of it for each message rather than each row. Garbage is 4 bytes an update at both ends together on five nodes.

Loading built its tree of regions anew for each run of slots. Building it once took 13 shards for 4,000 regions from 2.6 to 1.3 s of the ledger's thread (`62468f2`).

## At the full load

The aim was 0.35 cores for feeds and hosts together. It was missed: two profiles on five nodes gave 0.37 and 0.41 for the feeds, and 0.19 and 0.21 for the hosts, in rounds of 8 ms. Before, with the same rounds on a machine a third slower, they were 0.72 and 0.25.
In the first, the scatter took 0.09 cores, the history's writes on three copies about 0.05, routing 0.04, the tree 0.035, and the hosts' copying and reading of rows 0.05. The hosts' share is mostly frames, orders and the helpers' results.
Copying a plain row as five longs came between the two profiles, and shows no gain.

In `pulse` the buffers were given up between two bursts and grown again, which made 3.5% of the garbage. They are now kept four times as long. That was not measured again.

## Not built

| Idea | Why not |
|---|---|
| One buffer for each box, which twins share | Twins may read a shard from different nodes, and with zones they always do. |
| Shorter rows | Only the expiry can shrink without a branch, by 4 of 37 bytes. |
| Reading from the node's own copies first | It saves two of five messages, but each ledger node would route three times the changes. Calculated, the two cancel out. |
