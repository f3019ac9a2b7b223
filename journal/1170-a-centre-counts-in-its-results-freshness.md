# A centre counts in its result's freshness

A standing query with `of` had its own allowance of 450 ms, counted from the result's snapshot. The snapshot had 430 ms more, and a pong vouched for the snapshot alone. A late write also stopped counting at the snapshot that had it, while the centre did not have it yet.

## The rule

Such a result is only as fresh as the last snapshot at which its centre is known to have been true. `Trails` puts that snapshot through the tests that every snapshot gets: its age, the failed writes that it lacks, and the spots that touch the query. It adds no limit of its own.
A stream's pongs wait for the oldest such snapshot. When that would cost the subscriber its pong, and with it all its queries, the pong goes on and the query is named in `except`. Late writes already followed that rule.

## Rejected, all by reasoning

| Option | Why not |
|---|---|
| Call a query inexact from the moment its centre moves | A centre that reports at every snapshot would never have a fresh result. |
| Halt an escort when a spot ends | It mends the retry, but not the pong, nor a failure that is in no list. |
| Only hold pongs | One query that is slow to move would make its whole stream stale. |
| Hold the usual pong on eager streams too | That pong belongs to the snapshot, so the Java client would take it from another stream. The client also leaves a gateway whose pongs lag 120 ms behind the others'. So eager streams get `center_pong`. |
| Let pongs run free once all centres are late | The ledger is always a little behind the stream, so every new centre would be late at once, for good. |

The halt after 450 ms stays. It no longer decides freshness, and only bounds how old a stale result's centre can be.

## Cost

Three nodes and the bench shared three cores of a busy machine, at `--scale 0.005` with 25 s measured. The builds took turns.

| Scenario | Build | Stale share of each run | Freshness p99, ms |
|---|---|---|---|
| `escorts` | 0.8.0 | 0, 0, 0, 0, 0 | 178, 162, 61, 95, 33 |
| `escorts` | With the fix | 0, 0.093, 0, 0, 0 | 112, 618, 84, 61, 81 |
| `rush` | 0.8.0 | 0 | 112 |
| `rush` | With the fix | 0 | 67 |

The bad run was an overload: acknowledgements took 400 ms for a while, and 500 writes were refused. Its cause was not traced. The other fixes of this release were in that build too, and the runs are too noisy to compare waits or CPU. Nothing was measured at the full size.

Pongs on a stream with moving centres are up to about 200 ms later, so all its queries turn stale sooner in a stall. A subscriber who pings only three times a second sees a result as stale for a moment after its centre reports.
A Java client of 0.8.0 does not know `center_pong`. It gets the marks, but can still trust a centre for too long while its stream is silent.
