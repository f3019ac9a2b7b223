# One check of events, for `verify` and the bench

Only the simulation held fences' events against the writes. It knows every step and every write's fate, so it can work the events out and compare.
A real client knows neither. Some writes end unknown, and the events of an expiry or of a changed fence come some snapshots late.

## Choices

Only the chosen designs were built.

| Question | Chosen | Instead of | Why |
|---|---|---|---|
| How to judge | For each object and fence, search for a course of the writes that makes just the events that were read | Retry every write until its fate is known, and compute the events | The bench does not retry, and unknown writes are where faults hide. Without doubts there is one course, and the search is a plain pass. |
| One unknown write at several fences | An event that names it fixes its snapshot for all fences, and in `verify` for all answers too | A search over all fences at once | The same for nearly every case, and far smaller |
| When a late event counts as missing | At the object's next write. `verify` ends by removing every object. | A time limit | The ledger catches an object up before it changes it, so this needs no constant. It does not show how late such events are. |
| Whose events `verify` checks | Its usual objects, with expiries, fix times, removals and late tags | Plain objects of their own | Those are the hard cases. |
| A bench on several machines | Each part checks its own objects | Events in the record files | Those files round the acknowledgements. Each part now reads the whole channel. |

Waits, crossings and filters on marks are left to the simulation. The bench does not follow downtime, so it takes an expiry's leave but never demands one.

## What it catches

`VerdictTest` has 19 pairs of a right and a wrong history. `EventOracleTest` plants eight kinds of lie, one at a time, among a toy cluster's events. Both have missing, doubled, invented and reordered ones.
I also changed a real node so that it dropped one event, doubled one, or invented a visit. `verify` reported exactly one violation each time, and so did the bench for a dropped event.

## What it found

Nothing wrong.

| Run | Events | |
|---|---|---|
| `verify/campaign`, five nodes, two spaces with the same ids: two kills, two pauses, a paused majority, a kill of all, and an empty, an old, a corrupt and a truncated disk | 41,340 | 981 writes stayed in doubt, fences changed 586 times, readers resumed elsewhere 374 times, and 799 lists of members were checked. |
| `verify/partitions`, five nodes: `isolate split stray deaf pause` | 6,902 | |
| The rolling upgrade of the CI, up to its last restart of all nodes | 27,288 | |
| The buses of [450](450-reading-events-at-the-gateway.md) again, against a plain script: 45,385 fixes, five at a time past 200 circles, on three nodes | 41,876 | The reader was away for a minute, in which 70% of the fixes came, and went on at another node. |

The time for the campaign and the upgrade ran out while they were checking, so I checked their records afterwards with `verify --check`.
