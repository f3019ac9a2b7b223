# Moving regions without a handover

## Problem

Regions split, merge, move and fail while their queries must stay exact and fresh.

## Options

| Option | Cost |
|---|---|
| The map changes at a cut, and all queries of a region move then | At the full load a region has about 5,000 queries with 150,000 members. All would be sent again in one snapshot. |
| Old and new regions overlap in time, and queries move one by one | For a second or so the place is indexed twice. |

The second was built. Both regions are exact views of the same snapshots, so there is no moment at which they must agree on anything. The figures for the first are a calculation.

## Resuming after a failover

A host must go on at a new primary without loading its regions again, so every copy keeps two seconds of history.

| Option | For each change | Over the cluster at the full load (calculated) |
|---|---|---|
| Whole changes, so that a host gets every snapshot (`1192157`) | About 42 bytes | 500 MB |
| The slot and the old place. The new state comes from the table. | 12 bytes | 144 MB, and a quarter more as room |
| None: scan the table for rows that changed since a snapshot. Not built. | 0 | It cannot tell where an object *was*, so every region would be told that it left. |

The second replaced the first in `a3781cf`. Its price is that a resuming host gets the missed snapshots as one. Hosts merge snapshots anyway when they are late.

The first was meant to reuse its pages, but kept only one spare. An allocation profile showed 123 MB a second of new pages, each alive for two seconds, and so copied by every young collection.
The median pause was 23 to 31 ms in three runs before the change, and 15 ms in the one after it. All four shared the machine, and other code changed between them too.

## What failed

- The merged changes were first given the snapshot of the last of them. But a mark on an expired object changes the table and is no change for a feed, so a host that resumed could show the mark too early. The simulation found it in one seed of about 2,400. They now have the snapshot that the table is at.
- A host gave up its regions as soon as the primary lacked the changes. A primary that has just taken an image has none, so one such failover rebuilt every region in the cluster. A host now asks every copy first.
- Finding a change's region took 23% of the ledger's thread in a run with many rebuilds, in a tree of objects with a branch at each level. A flat tree without branches, and a test of whether the old place is in the same cell, took 5% in a steady run. The two runs differ in more than that.
