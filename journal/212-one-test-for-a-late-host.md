# One test for a late host

## Before

`Failover` had five degrees of health, eleven timing constants, a rule for when most hosts fail and another for saturated twins.
`HostLink`, `Migration`, `Resting` and `Twins` each had a notion of keeping up too. A verdict moved all of a host's parts in one turn.

## Now

A host's *delay* is the longest of its silence, its lag in snapshots, and the wait for it to confirm orders. Past the *grace* it is
late. A twin outruns it if

    max(silence, delay - grace) > grace + 50 ms + 2 x the worst lateness of the last seconds, of the twin or of most hosts

Rescues, the choice of a twin, the way home, the end of a rest and `status` all use these words. The test is made again for every
part that moves, so a rescue stops when the host speaks again or the twin falls behind.

| In `cluster.queries`, without `follows` | 603d8c6 | Now |
|---|---|---|
| Constants that hold a time | 51 | 33 |
| Of those, for judging hosts (`Failover`, `HostLink`, `Twins`, `Hosts`, and keeping up elsewhere) | 23 | 7 |
| Degrees of health | 5 | Avoided or not, and trusted or not |

Four times that were constants are now multiples of the grace, or of another time.

## Choices

| Question | Chosen | Not chosen |
|---|---|---|
| The twin's lateness | Its recent worst, fading in 2 s | Its present one (51681a7). In a cold `fleets` that left 30,000 to 45,000 rescues a second, to and fro. |
| Most hosts are late | Their lateness counts as the twin's. | Nothing, at first: I took the old rule for needless. In the full `shortage`, all gateways then left three to five of the five hosts within 300 ms, for whichever had caught up first. The remedy has a test, but was not run under that load. |
| Silence and lag | Lag has a second grace | One limit. The tests need a crash noticed within 160 ms, and a feed that is held for 130 ms left alone. |
| The pace of a rescue | 2,000 unanswered starts for each twin | A fixed budget, which is too slow for a lost node or too fast for a strained one. |
| Probation | Only bars the way home | As a degree of health. When four of five hosts are on probation, all parts then crowd onto the fifth. Dropping it would let a flapping link delay its queries at every flap. |
| The grace | 2.5 rounds, from 60 to 120 ms | Fixed. With 1,000 nodes and rounds of 46 ms, 110 ms of silence gave 5,784 false verdicts in a minute. |
| When to judge | At each cut, and every 25 ms without one | Only at cuts, so that a lost leader's parts waited for the election. |

The price is that a host which dies just after its twins were late by 150 ms is left after up to 410 ms, which is too late for some
of its queries. That lasts a few seconds after such a spell.

## Measured

`rush` at 0.8 on five nodes, on a busy machine, one run: one node was frozen. The gateways left it after about 175 ms, and the
first ten seconds cost 0.02 city-seconds, the lost gateway's own streams included.

The full `rush`, one run with little else on the machine: a different node was paused every 8 s. Counts come in samples of about 2 s.

| Pause, ms | Parts rescued, of about 50,000 | Stale query-seconds, the paused gateway's own included | Fresh again |
|---|---|---|---|
| 100 | 11,000 | 0 | |
| 300 | 30,000 | 8,000 | At the next sample |
| 700 | All | 50,000 | At the next sample |
| 1,500 | All, and as many again elsewhere | 260,000 | Within two samples |

No pause left a lasting stall. But the twins start only about 160,000 parts a second, so a whole node's take 300 ms after the 120 that
it takes to notice. That leaves no room within the 430 ms, and a lost node at the full load still makes some queries stale.

## A twin's past

Two of 3,000 simulated seeds stayed stale for over a second after a node was lost. The twin had itself been out of reach a second before,
and twice that lateness was added to the wait. Forgetting it on recovery would let hosts that pause in turn trade their parts again. So it is
left out only once the other has been silent for 400 ms. What most hosts have lately been late by still counts.
