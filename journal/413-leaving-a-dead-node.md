# Leaving a dead node at the full load

No query should turn stale when one of five nodes is lost. A frozen leader cost 4.3 city-seconds in 0.5.0. **The target is still missed.**

## Two tries, both taken back

1. The client leaves a gateway that has sent no frame for 155 ms while another speaks, so it need not wait for the election.
2. Besides that, a host with a flood of new parts gives them turns that are up to five times as long.

They are the commits "Leave a silent gateway without waiting for the election" and "Give a flood of new parts longer turns at a host".
`rush` ran at the full load on five nodes of a quiet 32-core machine, and the leader was frozen for good. The three builds took turns. The host
withheld under 1 s from each run but the first. Each ended about 6 s after the fault, so the figures above 3 are lower bounds. No answer was wrong.

| | City-seconds | Longest stale spell, s |
|---|---|---|
| **Neither** | 3.4, 0.9, 1.3 | 6.1, 2.5, 3.6 |
| The first | 1.2, 1.3, 2.2 | 3.2, 4.2, 2.4 |
| Both | 0.1, 3.4, 2.4, 3.2 | 0.6, 5.8, 5.1, 5.9 |

The first gained nothing that shows. With the second, hosts were still some 400 ms behind after 1.9 s in two runs, so new parts do belong behind the delivery of results.

## Where the time goes

I had taken the starting of parts for the limit. The nodes' counters, read every 100 ms, show an earlier one. Gateways begin to move parts before 0.2 s,
and cuts come again at about 0.3 s. But in eight of ten runs the four hosts reached hardly any snapshot until 0.5 to 0.9 s, and parts cannot start before they do.
That points at the feeds' turn to another copy. In the run that cost 0.1, the election was quicker and the hosts went on at 0.3 s.
Why some queries then stay stale for seconds was not found.

Starting is the next limit. `benchmarks/index --take-over` takes 27 µs for a part, of which 30% fills the spare twin's grids. Some 100,000 parts
in the 250 ms that are left would need 11 cores.

At half the load on 16 cores, a frozen node that was not the leader cost 0.011 city-seconds in one run.
