# The roll as a fleet sees it, and the tests on a machine that stalls

## Is a roll stale for most of its time?

In `.ci/extra.d/upgrade`, subscribers are stale for 10 to 27 s at many of the nodes' restarts. If users saw that, a roll would be an outage.
But `verify` also writes straight to each gateway, one that is down or not ready too. At level 6 a failed write makes its whole space stale (K31, K46).

So the same roll ran with only the client library. Five small nodes of the real 5e7b3ac8 shared eight busy cores, and 0.7.0's `bench` played `--scale 0.005 --retry 10` for 170 s.
Each node in turn got SIGTERM and the other release, and had to pass `/settledz`. They went to 94c87671, back, and forward again, and then `starling upgrade` ran.

| Figure, of one run with 15 restarts | Value |
|---|---|
| Stale share | 0.47%, for 750 ms at the longest |
| Writes refused or unknown | 0 of 1,700,000 |
| Freshness, p50 and p99 | 26 and 116 ms |
| Answers | 70,091 checked, 20,000 objects counted, 0 wrong |

So the long spells need something that this run lacks. `verify`'s direct writes are the likely cause, but were not tried alone.

## Which tests depend on a calm machine?

One stall at the wrong moment [failed the check of the balancers](bugs/bug-other-a-status-that-stood-still.md). To find its like, the tests on the real clock ran on overloaded cores.
All their processes were also frozen for 0.3 to 0.9 s, about every 8 to 10 s.

`faults.d/campaign`, `faults.d/partitions`, `extra.d/balancers`, `extra.d/map` and the tests of `client`, `server` and `cli` each passed once.
`extra.d/clients` was stopped half way, without a failure. `extra.d/examples` and `extra.d/upgrade` were not tried so.

## Why the CI still takes 20 minutes

The goal was 16. The build and the linters take 4 minutes, the Java tests 14, and the faults 2.
Of the Java tests, the simulation takes 6 minutes on all cores, and the commands' tests on real processes take 4 after it.
Running those two side by side might save 3 minutes, but would starve the tests on the real clock, so it was not done.
