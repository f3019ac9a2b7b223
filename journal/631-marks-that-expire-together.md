# Marks that expire together still stall

Four million marks that ended within a moment left a bystander stale for 3.9 s. [402](402-feeds-in-columns.md) has the earlier steps. Format 5 was about to close, so the first question was whether a step should do something else.

| Option | Result |
|---|---|
| A step ends only so many marks | Not built. A mark would outlive its `expires`, and a claim could lose to one that has ended. |
| A crowded moment gives later marks a later expiry | Not built. The reply would be true, but the time to live would not be the one that was asked for. |
| Tables and regions judge a mark by its time, and tidy up later | Not built. Regions would need every expiry, renewal and outage, and a set of labels for each. It changes no format, so it can still come. |
| **Keep the expiry exact, and make it cheaper** | 1eaf9256, d7b7593f |

Marks that were added at different snapshots have different sets. Three quarters of the ledger's time for the expiry went to those sets: it validated, hashed and copied their tags again. The copies' comparison also parsed each.

Five nodes shared ten cores. Three kept the ledger, and two small ones without an optimizing compiler each hosted all four million objects. Each row is one run, and the first three had a profiler attached. The host withheld 1 s in the first, and 4 s in the others together.

| What expires | Build | The tables, ns for each mark and copy | Stale for |
|---|---|---|---|
| Marks, on objects with 64 tags | Before | 480 | 3.9 s |
| | After | 300 | 3.4 s |
| Marks, on objects with 2 tags | After | 210 | 2.8 s |
| The objects themselves | After | | 1.5 s |

**The goal, that nobody is stalled, is missed.** With two tags, routing takes another 540 ns for each mark, and a host 450 ns for each twin. That is about what a report costs, so four million marks are two seconds of the full load in one snapshot.
No tuning will bring that under 500 ms. It takes the third option.
