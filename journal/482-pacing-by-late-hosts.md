# Late hosts set a rate, and a far gateway gets time

This replaces the part of [391](391-flow-control-of-writes.md) that kept batches in the window for late hosts, and restores two tests that [472](472-histories-under-caps.md) found eased.

## Hosts that cannot keep up

Hosts report every 200 ms, and a report is up to 400 ms old when a gateway hears of it. A small model offered twice what the hosts can index. The test demands 98% of their capacity, and a lag under 500 ms.

| Option, modelled and not committed | Hosts busy | Longest lag once settled, s |
|---|---|---|
| The window, as it was | 95% | 0.9 to 2.8 |
| Reports every 50 ms | 96% | 1.3 |
| A window that changes gently | 89 to 100% | 0.5 to 1.8, by the reports' age |
| A lag that may only fall slowly | 68 to 100% | 0.5 to 2.5 |
| A rate from the lag alone | 100% | 0.3, but up to 3.9 with old reports |
| **A rate from each report's snapshot and time** (9a9d4089) | Over 98% | Under 0.5, with reports up to 300 ms old |

A window and a queue both add up their errors, so with a late signal they swing. `Pacer` measures how much the hosts did between two reports, and sends what keeps them a set time behind.
It begins only after two late reports in a row. `PacerTest` has the old scenarios and limits, and now bounds the lag throughout. No real run had the hosts alone as its bottleneck.

## A gateway 500 ms from the ledger

Its large request was sealed out if live, and refused in part if not. For the first 500 ms such a link looks like a dead one, so no evidence can help.
But a request of over 2 MB could not be sent elsewhere in time either, so a seal would keep nothing fresh. The beat now says so. The credit also counts the round trip of an urgent probe, and
the rest of a request that has begun is not shed.

The cost is that a gateway which loses the ledger during such a request is not sealed. Results are then stale until it gives up by itself, for 3 s at most.
