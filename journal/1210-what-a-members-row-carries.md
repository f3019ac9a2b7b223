# What a member's row carries

A [mirror](1182-mirrors-for-scarce-tags.md) rebuilds each object from its row in an area's result. Anything that the row loses, and that a result depends on, would be a wrong answer. **Nothing is lost that a result shows, so only queries by road must stay out.**

| State of an object | In the row | Why that is enough |
|---|---|---|
| Key, id, place, epoch, seq, `reported`, tags, marks | As they are | |
| Its space | Left out | The key names the space, and `MemberRows` puts the hidden tag back. |
| Fields | Doubles | The index keeps the same doubles. |
| A reported speed | Metres a second | Rounding gives the micrometres back. Cutting off does not. |
| A derived speed | Only its class | Look-ahead does not use it. Any speed of the class stands in. |
| Heading | 0 to 360 degrees | Only -180 comes back as 180. See below. |
| Expiry | Left out | The hosts report it as a leave. |

**The heading of -180 looked like a leak**, since its sine has the other sign. Five million projections with both headings differed only for an object on the prime meridian that passes over the south pole. It then ends at 180 or -180 degrees, which is one place, and no distance differed.

The design filled a second index when a source starts over. That is needless: a reset empties the same one, and the guests stay. It only must not settle before the source is whole.

## Tests

`RandomMirrorTest` follows a region of `RandomWorld` with up to 24 mirrors, and compares every guest with `FullScan` in every field. Its worlds have spaces, fields, marks, ages, `within`, expiries and keys that pass to other objects and spaces. Sources resume, start over and come in pieces. 648 seeds passed.

| Planted mistake | Seeds that fail, of 16 |
|---|---|
| No derived speed | 16 |
| No fields | 16 |
| No hidden tag | 8, which are all those with spaces |
| A reset is ignored | 16 |
| Speeds are cut off | 2 |

A whole simulated cluster starts too few queries to earn a mirror at the usual price. So seeds from 300,000,000 on have their own limits, and most of their nearest queries want one of two tags. The earlier seeds keep their load.
**The first 20 such seeds passed without any guest**, because the limits had gone to a way of starting nodes that the simulation does not use. The counter of placings showed that, and `SimulationTest` now requires guests and changeovers.

With that mended, 225 runs of such seeds passed on three builds, 40 with only late writes and 15 through an upgrade. Mirrors took 27,000 queries in them, and 16,000 changed sides.
With halved headings in `MemberRows`, 8 of 12 seeds fail. **With a district that has no edge, none of 12 does**, since only 15 results in them reached an edge. That certificate rests on the districts' own scripts.
