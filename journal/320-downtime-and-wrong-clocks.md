# Downtime and wrong clocks travel in the cut

## The problems

- A stop of 37 s ended all claims that had 30 s to live, though no holder could have renewed one.
- Three nodes restarted with clocks an hour ahead, and the clocks were then corrected. Snapshots never go back and slow
  down by 5% at most, so they stayed ahead for 20 hours. 10 of 10 reports with a true `fixTime` and 60 s to live were
  `applied` and absent. A rival won a claim of 30 minutes at once.

## What was built

The leader puts two numbers into each cut: how long the cluster was down, and how far snapshot time is from the voters'
clocks. The tables apply both. Steps of earlier releases have neither, so their logs replay as before, and no row changes.

A table keeps the expiries of marks in snapshot time less all downtime, so an outage costs one addition. The cluster is
down once it has shown no sign of taking writes for a second: no cut, no open gateway log, a declared outage, or no step
stored on two copies of every shard.

## Options for downtime

Only the last was built. The others fell to the reasons given.

| Option | Verdict |
|---|---|
| Skip long gaps between steps, as keys do | Cuts go on while regions load and while the ledger is stalled, and renewals are refused then. |
| Renew all claims after an outage, as etcd does after an election | It needs each mark's time to live stored, and rewrites every marked object. |
| A period of grace after the outage | A claim made in that period would outlive its `expires` on a healthy cluster. |
| End the downtime with the first write | No write applies within a downtime, which a caller can check. |

The cost: a mark that ends in the second before the leader notices still expires, since results have shown it gone. An idle
cluster counts a second more as down. So does one whose disks take about half a second for a sync.

## Options for fix times

| Option | Verdict |
|---|---|
| Shift every fix time by the gap | The same gap appears when running clocks jump to a wrong time. The shift would then hide the fleet, which 0.5.0 did not. |
| Read each fix time by the clock that it is nearer to | Built. Clients need not know, since ages are differences. |
| Shift in the gateway | The ledger has the gap of the very step, which lets the simulation's oracle stay exact. It costs one test of a field for each row. |

The nearer clock is wrong when snapshots are behind the true time and a report is older than half the gap: its age comes out
too small by up to the gap. That would have been the rule after a restart under clocks that are behind, where the gap is
the outage's length. So if the clocks show a time before the last snapshot, snapshot time follows them at once when they
first pass it. What is left is a forward correction that looks the same as a wrong jump ahead.

## The oracles

"Not before" alone would let any late expiry pass. So the status lists the downtimes, and `verify` works out each expiry to
the microsecond. It also checks that no write applied within one. The simulation reads the steps, and demands that every
second without a cut is counted. While there is a gap, `verify` knows it only from the statuses around a write, so it lets
the first answer settle that report's age within about a quarter second.

The first version called any gap over a second a problem in `status`. That failed 19 of 200 simulated seeds, many with no
fault but clocks 2 s apart. The problem now starts at 10 s, and the simulation accepts it only if a voter's clock shows it.

## On three real processes

`verify` ran through all of these, and passed with six downtimes.

| Fault | Downtime | A claim's time left, before and after | Age shown for a fix of 30 s |
|---|---|---|---|
| All paused for 5 s | 5.2 s | 300.0 s, 299.2 s | |
| Two paused for 5 s | 5.2 s | 293.1 s, 293.0 s | |
| Restart an hour behind, then corrected | 2.3 s and 7.2 s | 287.0 s, 284.7 s | 30.06 s |
| Restart an hour ahead, then corrected | 3,608.8 s | 274.4 s, 271.1 s | 30.14 s |

After a restart the claim was read when `up` returned, some time after the first write.
