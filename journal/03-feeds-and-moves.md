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

A host must go on at a new primary without loading its regions again, so every copy keeps two seconds of changes. That is about 42 bytes a change, or 500 MB over the cluster at the full load. Scanning the table for rows changed since a snapshot needs no memory, but it cannot tell where an object *was*, and it loses the snapshots in between.

## What failed

- A host gave up its regions as soon as the primary lacked the changes. A primary that has just taken an image has none, so one such failover rebuilt every region in the cluster. A host now asks every copy first.
- Finding a change's region took 23% of the ledger's thread in a run with many rebuilds, in a tree of objects with a branch at each level. A flat tree without branches, and a test of whether the old place is in the same cell, took 5% in a steady run. The two runs differ in more than that.
