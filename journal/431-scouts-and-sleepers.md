# Scouts and sleepers

## The problem

A nearest query with fewer than k matches must know that no box has another, so it had a part in every box. `mixed` 7302 at half the load had 906,000 parts for 145,000 queries on 16 boxes.
Their roofline is nothing: 54,000 of those queries have no members and no changes. The parts cost little while they stand. They cost when they start, when a box is split and when a host is left, which is just when time is short.

## Many queries with one filter

| Option | Verdict |
|---|---|
| The gateway keeps all matches of a rare filter, and answers from an index of its own | Not built. It also serves a tag that a few hundred have. But it moves the index's work to the gateway's one thread, and needs a way back when the tag turns common. |
| One shared query says "none anywhere", and all others wait without parts | Not built. The first match would have them all spread over every box at once. |
| Each plan is tied to the hosts of shared guards | Not built. Each move of a guard would place all plans again, and a tie costs by the number of hosts. |
| **A scout** | Built. |

The scout is an ordinary plan for the one nearest match, with a part in every box, so it fails over and follows the map like any other. It has a list of snapshots of its own, for which its wards wait as for a host.
A ward has a part in its own box and in those that have a match. It keeps the first so that no plan is without parts, which the publisher assumes everywhere.
When a box gets its first match, the scout stops, has its wards placed again a few thousand at a time, and goes on. A box counts as occupied for 5 s after its last match, since a match on a border comes and goes.

My first rule opened a scout after eight wide placings in 5 s, and kept it for 5 s. The existing tests showed what was wrong with that. On a small map common filters got scouts too, and one moving rider got one for itself.
Queries that arrive slowly would never have had one. Now only plans that spread for want of matches count, without a clock, and a scout ends with its last ward.

At a fifth of the load, 7302 now has 82,000 parts for 58,000 queries on 12 boxes. That run also showed a mistake: a host ended the only part of a one-shot ward before the scout had come as far, 15,000 times a second.
With that mended, the full load was fresh ([432](432-when-a-tag-turns.md#at-the-full-load)).

A filter that contradicts itself already took one part ([213](213-how-far-to-reach.md)).

## A filter for each query

"Where is the car with this plate?" shares its filter with nobody, so it still has a part in every box. Each such part had a selection and one empty grid, or four if it looks ahead, and the region read them all every 2 s.
Now it is in a list under the missing tag, and has nothing else. Dropping a small grid for look-ahead also made the region forget the routes of all its label sets, and no longer does.

| `benchmarks/index`, `mixed` 8106 at 0.1 on 28 regions, 434,000 parts | ns an update for queries | Longest step, ms | Garbage, MB/s |
|---|---|---|---|
| Before | 4,025 | 48 | 43 |
| Sleepers | 1,927 | 33 | 12 |

Both ran at once on a busy machine, where the spare twin's unchanged work took 574 and 493 ns.

**Left:** such a query still costs by the number of boxes. To end that, a gateway must know which boxes have a tag. Either regions stream the tags that they gain and lose, or the ledger follows a tag as it follows an id.
