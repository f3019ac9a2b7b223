# Recovering a lost majority

A cluster that had lost most of its voters could only be replaced from a backup, although its survivors had nearly everything. With two of five nodes left, most shards still have a copy.
[The design page](../docs/consensus.md#recovery) has the stages of `starling recover`. These were the choices. The alternatives were reasoned through, and not built.

## A new id

| Option | For | Against |
|---|---|---|
| Keep the id, and add a generation | Clients go on by themselves | Every message, cursor and client needs the new number. A client that does not know it uses a returning old majority as its own cluster. It also sees sequence numbers go back without a word. |
| **A new id** | The border between clusters, the check of cursors and all three clients already do what is needed. | Clients must be restarted. |

History has been cut, so it is right that a client's owner must act. Survivors accept their old `--cluster-id`, or a restart before the flags were changed would have been a second outage.

## On running nodes

etcd rewrites one stopped member. Here the data is spread, so an offline tool would need files carried between up to 200 machines. So the survivors are asked over their own links, and the command needs only one address.
The folders are rewritten while no actor runs, though. To reset a running ledger, gateway and host would have touched most of the module. The node restarts within its process instead, which also drops the gateways' handles.

## Shards at different steps

Copies take every step, in order, and the survivors' copies end at different ones. To replay empty steps in the gap would fail for a copy that is an hour behind. So each kept copy takes one made-up step, whose downtime is its own gap. Claims then age in no shard.

Three things were harder than expected.

- **The catalog is one for all shards.** A survivor that missed a put would have gone on with a catalog that silently lacked it. So all catalogs catch up before anything is rewritten. If the newest has already dropped editions that a table never met, that table meets all fences at once.
- **Events can be on disk beyond the table,** since a file may be written before the log's last steps are synced. They are cut off at the table's last event.
- **The last cut in a survivor's log may be uncommitted.** A lost majority may have overruled it, and refused its writes. It is used only if at least half of the voters have survived.

The stage that gathers batches is there for a power cut. Each write is then on two disks, but no single survivor need have all writes. With it, two of three lose nothing, and the report can say so.

## What was kept

One of two voters still goes on alone when the other returns empty, and the note `newest-ID` still lets it restart. `recover` could do both, but it changes the id, and they lose no write and need no client restarted.
The note is also in the manual of 0.5.0. The advice to delete the note `grown-ID` is gone from the manual, since `recover` also stops the nodes that were given up.

## What no system could do

An old majority that reaches no survivor sees an ordinary loss of a minority. To wait for the survivors' word would end all fault tolerance. So the new cluster can only make sure that the old one hears soon:
it answers every call from it, calls its voters for a week, and has each old node tell the others before it stops. Three old voters of five that restart never serve at all, since a restarted voter must hear from four.

A copy that is behind the newest is deleted when its node restarts. If the node with the newest loses its disk in the seconds before the copy is made again, that shard is lost too.
