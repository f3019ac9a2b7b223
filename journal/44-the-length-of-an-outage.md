# The length of an outage

## Problem
After all voters were down, snapshot time starts from their median clock. If most of those are far ahead, objects and
marks' keys expire early, and a mark's retry may apply again. That is a wrong result under default settings, so it was
looked at once more.

A cluster that was down for a minute and wakes with clocks an hour ahead has the same disks, and reads the same clocks, as
one that was down for 61 minutes. The second must expire its objects. No rule can treat the two differently.

## Options
None was built.

| Option | What it costs |
|---|---|
| Go on from the last snapshot, and only slew | After every real outage, with right clocks, silent objects stay in results for their whole time to live. An hour's outage puts snapshot times and `ageMs` wrong for 20 hours. |
| Take the earliest clock that is not before the last snapshot | One clock that is behind then decides, and the next restart jumps ahead. The median needs two bad clocks. Seed 4067321 in [rare seeds](07-rare-seeds.md) failed in that way. |
| Refuse a long gap until the operator confirms it | A long power cut ends in a cluster that does not serve. |
| Count a key's ten minutes in running time | Saves the keys, not the objects. It changes what applying a write does, so copies of two releases would differ. It is worth doing with the next format. |

## Choice
It stays an assumption. The usual cause is a machine that starts its services before it has set its clock, so the systemd
unit now waits for that. The leader logs the length that it took.
