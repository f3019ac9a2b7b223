# Founding on the operator's word

## The problem

A node with an empty folder has the same bytes on its first day as after a lost disk. Up to 0.5.0, seeds that were all
empty founded a cluster, and a sole seed did with `--found`. Four wrong answers followed, each known from a script or from a test that
was expected to fail:

- Three emptied seeds, cut off from their cluster, founded a second one and served it.
- A sole seed with `--found` left on did the same once it had lost its notes too.
- Seeds on the folders of an earlier trial served that trial's data, even in reach of the real cluster.
- A survivor of two voters, rolled back whole, took a stopped node from that time for proof that its folder was new.

Five guards had grown around the first three: a founder's note, a listening time, two rules for recognising a second cluster, and a
date of founding by the seeds' median clock. Each guessed at a fact that only the operator has.

## Options

Only the last was built. The others fail by argument, so there are no numbers for them.

| Option | Why not |
|---|---|
| Keep founding by itself, unless a note says that the node has had a cluster | No command line would change. But a pod has no lasting notes, and a replaced machine has lost them with the disk. The default would stay unsafe just where disks are lost. |
| Keep `--found`, for one start | Remembering that it was used takes a disk. |
| Format each folder before the first start, as Kafka does | It needs a step on each machine, and in Kubernetes that lands in an init container, which runs again on an emptied volume. It also cannot ask the other seeds. |
| Demand the cluster's id on every node | Every existing command line would stop working. |
| One call to a running node, as CockroachDB has; the id is optional, and a note stands in for it | Chosen. |

## How it works

The node that gets `init` asks each seed what ties it to a cluster: data, an id from the operator, a note, or a member of some cluster that has
just called. Only if nothing does, it tells the first seed to found. So racing calls meet in one place. No order is stored, and one
that fails founds nothing later.

A note or a caller can be overruled, since that is the way to a `restore`. The flag is `--replace ID` and not a plain `--force`: left
in a script, a plain flag would be `--found` again, while an id gives up only the cluster that it names.

`up` knows all its nodes, so it needs no record of having run `init`. It runs it when no node's folder has data.

## What each part gains

| Part | Stops by itself |
|---|---|
| No founding at a start | Emptied seeds, and `--found` left on |
| The note of the last cluster | A trial's folders, and a mistaken `init` on emptied seeds, with no new flag |
| `--cluster-id` | The same on a machine without notes, and an empty node that is pointed at another cluster |
| No witness for a survivor | The fourth case |

## A wrong guess

The plan was to delete the detection of second clusters. But seeds with neither id nor notes, cut off, accept a mistaken `init`.
0.5.0 stopped such a cluster when the first one called, and without detection both would serve for good. So one of the two rules stays, as `Dispute`.
It no longer asks which cluster is older, because the operator can now say which is meant. That deleted the date of founding, and
it also stops a trial on the seeds, which is the older of the two.

## Costs

- A new cluster takes one more command, and an admin token if it has tokens.
- A voter that has outlived its only partner needs the operator's word at each restart, until it has a partner again. Two tests
  had asked for the opposite, and now give that word.
- If an abandoned cluster with the same seeds and name still runs on other machines, it stops the seeds' cluster until that is given its id. Before, only an older one did.
- The path of a write has no new work.

One test of the cutter passed only by the luck of its seed, and failed once `init` drew random numbers: 33.6 ms against a bound of 30.
It now sees on the wire which rounds were spread over two syncs, and holds all other writes to the same bound under six seeds.
