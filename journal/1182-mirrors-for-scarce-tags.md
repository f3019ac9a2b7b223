# Mirrors for scarce tags

This is the design. [1200](1200-one-balance-opens-and-closes-a-mirror.md) says what was built. **A gateway follows all objects with a scarce tag as one area, keeps them in a `RegionIndex` of its own, and answers from there every nearest query that needs the tag.** That copy is a *mirror*, and those queries are its *guests*. They have no parts, merge, reach or widening, and a move costs no message.

It should make `mixed` 30709 fresh, on about 19.5 cores. **It will not reach the target of 16, and it does nothing for `shortage` or `gates`.**

## What was measured

### Mirror a tag, and not a filter

[911](911-what-a-late-host-or-reader-costs-a-gateway.md) proposed to follow a filter. In 30709 that would be 5,089 areas, since each rider wants a free vehicle of its own fleet. But only 1,410 vehicles are free at all.

| Load | Tag | Objects | Filters | Standing queries |
|---|---|---|---|---|
| 30709 | `free` | 1,410 | 5,089 | 215,717 |
| | A fleet, without `free` | 2.4 million in all | 4,669 | 45,062, which no mirror serves |
| 53525 | `night`; `pets`; the mark `claimed` | 500; 5,859; not counted | 3 | 87,258; 23,394; 128,923 |
| 63772 | `van`, in an `any` | 154 | 1 | 44,822 |
| `fleets` | `wheelchair`; `chilled` | 783; 12,184 | 2 | 24,000 each |
| `shortage`, `gates` | `free` | Over a million | 1 | None that a mirror serves |

### The rest of those loads is fresh

The full load ran on five nodes of a quiet machine of 32 cores, with the four changes of [1180](1180-four-changes-for-a-shortage.md). One run of each pair left out the queries that would be guests, which bounds the gain. No answer was wrong.

| One run each | Whole | Without guests |
|---|---|---|
| 30709 | 53% stale, p99 17 s, 22.8 cores | 0% stale, p99 85 ms, **16.6 cores** |
| 53525 | 100% stale, p99 16 s, 22.9 cores, with one core of steal | 0% stale, p99 65 ms, 13.1 cores. Its warm-up still had 15 city-seconds. |

### A mirror is cheap, and exact

A throwaway program played the full fleet into one index, followed the tag there as a circle over the globe, and copied the changes into a second index. That had one actor's share of the guests, with their moves and one-shot kin. Rounds were 20 ms, on a busy machine.

| Mirror | Guests | Rows a second | Cores | Longest round, ms | Changes out a second |
|---|---|---|---|---|---|
| `free` of 30709, one of 10 actors | 21,572 | 2,350, or 125 kB | 0.17 to 0.18 | 7 to 10 | 61,000 to 75,000 |
| One of 20 | 10,786 | The same | 0.10 | 4 | 30,000 |
| All on one | 215,717, in 150 MB | The same | 1.3 to 1.4 | 43 to 58 | Up to 755,000, or 68 MB |
| `night` of 53525, one of 10 | 8,726 | 213 | 0.085 | 5 | 37,000 |
| `pets`, one of 10 | 2,339 | 2,570 | 0.084 | 3 | 39,000 |
| `chilled` of `fleets`, one of 10 | 2,400 | 6,100 | 0.031 | 1.4 | 6,300 |

In other runs both indexes had the same queries. **All of a million results were equal in every field**, with look-ahead, `exclude`, expiry and derived speeds. Spaces, fields, marks, ages, `within` and reused keys were not tried.

### A district is not worth mirroring

`benchmarks/index --scenario shortage --scale 0.5 --trace` takes 2.0 cores in calm seconds. In the second when the free cars go it takes 3.8, and in that when they return 3.7. In between it is calm again.
With one region in place of 20, so that no query has a second part, those are 4.2 and 3.8. So the index's storm is no work of parts. A mirror of the district would only move it to the gateways, and be opened and closed in just those seconds.
This leaves out what merges cost a gateway. The lead for `shortage` is in the index: at those two moments one region takes 3 to 4 cores for a tenth of a second.

## The design

Each actor for queries has its own mirrors, so no thread shares one.

**The key** is a space and a filter that each guest's filter implies. A query's candidates are each of its first eight `all` tags, its `any` list, and its whole filter without `maxAgeSeconds`. The last serves rare ranges, and common tags that few have together. A guest takes the ready mirror with the fewest objects, and runs its own query there unchanged. Areas and queries by road are never guests.

**The source** is an ordinary plan: a circle of 21,000 km with the key's filter, with moves, and with `FIELDS`, `SPEED` and `HEADING`. So failover, pieces, resuming, border crossings and new boxes need no new code.

**No message changes, so level 8 is not needed.** A host of 0.8.0 serves such a circle. A row becomes an `ObjectState` like this:

| Field | From the member |
|---|---|
| Key, place, epoch, seq, `reported`, labels, fields | As they are. Results leave out a space's hidden tag, so `SpacePrefix.labels` puts it back. |
| Speed | `round(speed * 1e6)`. Without one, the complement of any speed in the member's class, which is all that a derived speed shows. |
| Heading | `WriteRows.headingE7` |
| `expires` | `NEVER`, since the hosts report an expiry as a leave |

### The classes, for three people

Agree on `MirrorIndex`'s and `Mirror`'s signatures first. All are in `cluster/queries`.

| Who | Files | Job |
|---|---|---|
| A | New `mirrors/MirrorIndex`, `mirrors/MemberRows`, `mirrors/MirrorKey` | No plans here. `apply(snapshot, change, offset, length)`, `watch(query, confines, lon, lat, lean, number)`, `move`, `unwatch`, `settle(snapshot, budget, sink)`, `objects()`, `bytes()`, `dearest`. `MirrorKey.candidatesOf(filter)` and `sourceQuery()`. Then the test against a full scan. |
| B | New `plans/Mirror`, `plans/Guests`; `Plan`, `Plans`, `Delivery`, `QueryGateway` | `Mirror` is the source plan and its `Reported vouched`, with `admit(plan)`, `release(plan)` and `turn()`. `Guests` turns the sink's calls into a plan's callbacks, as `IdQueries` does for plans without parts. `Plan` gets `mirror` and `handle`. `move`, `close`, `halt`, `recentre` and `redefine` go to the mirror if there is one. |
| C | New `plans/Mirrors`, `plans/MirrorCredit`; `Placer`, `Search`, `Commons`, the scouts, `docs/queries.md` | `Mirrors` is the sources' `Audience`, and opens, fills, drains and closes them. `Placer.place` asks it first. Then meters, the simulation and the deletions. |

### One turn

A callback may not call the plans, so the source's changes are queued. `Mirror.turn()` runs where `consultScouts` does. For each snapshot that all the source's hosts have reported while it was live, oldest first:

1. Apply the changes up to it.
2. Start the guests whose `floor` it has reached. That keeps the read barrier, and keeps a result from going back.
3. Settle, even without changes, since ages pass. First results get 3 ms, as at a host.
4. For each change, call `onFarthest`, and then `onChange`, or `onCatchingUp`, `onTied(vouched)` and `onLive` for a first result. A guest that is put off is interrupted at the last vouched snapshot, and its next change is a reset. One whose audience is not reading is left behind. One that the index refuses goes back to parts.
5. Add the snapshot to `vouched`.

### Why it is exact

At a vouched snapshot the mirror holds just the objects that pass the key, because an area's result is exact. Every match of a guest passes the key. The same code ranks them, so the result is that of one region over the globe, and needs no certificate.

While the source is interrupted, nothing is vouched, so the guests stay live and age as behind a late host. If it resumes, its difference is one more change. If it starts over, a new index is filled, and the guests restart there once it is whole.

**Freshness and late writes need no new rule.** `Coverage` takes `vouched` for one more host. `Extent` leaves the filter aside, and takes a result's reach from `onFarthest`. So a late write that would give an object the tag marks the same queries as today. The source has no subscriber, and is never marked.

### Changing over

Either way a plan is interrupted and placed again, as after a lost host: a gap opens at its last exact snapshot, and a reset closes it at a later one. It is never served from both sides. So **the rules below decide only cost**. Their numbers are first guesses.

| Step | Rule |
|---|---|
| Credit | A nearest plan that is placed in three boxes or more credits each of its candidates with the parts that it starts. The table has 4,096 counters, which halve every 10 s. |
| Open | When a key's credit reaches 16 for each box. An actor fills one mirror at a time, and the queries go on with their parts meanwhile. |
| Give up | As soon as the pieces pass 32,768 objects. The key then needs a credit of one part for each row that the try took, and twice that after each further failure. Actors share this through `Commons`. |
| In | Once it is whole, each query that implies it enters at its next placing. Live plans with several parts are interrupted for it, 1,000 in a turn. |
| Drain | Above 65,536 objects, or when for 5 s it has had over ten rows a second for each guest, or fewer guests than boxes. A one-shot query counts for a second. It admits nobody, and releases 1,000 in a turn, each with its last distance as its reach. It serves the others meanwhile. |
| Drop | Above 131,072 objects, when its room is full, or when the source rests. All guests are released at once. |

The ten comes from about 2 µs for a row at both ends, of which 0.75 were measured at the gateway, against the 20 µs a second that a guest of 30709 saves.

### Memory

An actor has at most 16 mirrors. Their objects, grids and queued changes are charged to one room of the node's, a sixteenth of the heap. A guest is charged to its own audience as a plan with one part, and took about 700 bytes. So it takes less than the six parts and the merge that it had.
When the actor is short of time, `Plans.shed` also considers the mirrors' dearest guests.

### What it deletes

`FilterScout` goes, with `SPREADS_TO_OPEN` and its list of occupied boxes, and `Scout` and `TagScout` become one class. That must then open by its price alone, for a tag that is plentiful in one town and absent elsewhere. Do this last, and keep each case of `ScoutsTest`.

**`TagScout` and `Expeditions` must stay.** The median fleet of 30709 has 3 queries and 125 objects, and a number plate has one of each. Those are cheaper with parts.

### Tests

- A mirror against `FullScan` in `RandomWorld`, with all that the trial left out, and with a source that starts over.
- Scripted, with `Rig` and `CheckingSubscriber`: a tag turns rare and then common, in each state of the table. A host is lost while the mirror fills, and while it serves. A guest moves, is put off or is left behind during a change-over. A one-shot query sees the write before it. A guest's move sends no order.
- A late write that gives an object the tag marks the guests within reach, and no others. So does one for a guest's centre.
- The simulation draws small limits, so that its seeds change over often, and checks that some did. `GatewayMemoryTest` sees the room come back.
- On real processes: 30709, 53525, `fleets`, 63774, and `rush` and `shortage`, which must not change.

## The estimate

| Cores | 30709 | 53525 |
|---|---|---|
| All but the guests, measured | 16.6 | 13.1 |
| Ten actors' mirrors, measured alone | 10 × 0.18 = 1.8 | 0.85 + 0.84, and a guess of 1.3 for `claimed` |
| Sources | 10 × 2,350 × 2 µs = 0.05 | 0.1 |
| Sending the changes, guessed at 1.5 µs each | 750,000: 1.1 | 1.3 million: 2.0 |
| **Sum** | **19.5** | **18.2** |

Today both take 23 while they leave much of their work undone. With the bench, 19.5 is near the 23 to 26 busy cores at which this machine goes stale, so fresh is likely and not sure.
To reach 16, the other queries of 30709 must get cheaper too. Most of them look ahead within a fleet, for up to 56 members. Profile the load without the guests for that.

## Alternatives

| Option | Why not |
|---|---|
| A mirror for each filter | 30709 would need 5,089. |
| A mirror of a district | See above. It would also need a certificate at its edge. |
| A mirror of a common tag | 59,000 rows a second took 0.044 cores to copy. The 600,000 of `rush` would take 4.5 in ten actors. |
| One mirror for a node | It saves only the copying, 0.003 cores an actor, and puts all guests on one thread. |
| A region for the tag, fed by the ledger | It waits for no other host, and suits 1,000 nodes better. But it changes the feed, the planner and the level, and a move still costs a message. |
| A longer memory in scouts, or a kept reach | They leave the parts. The second [gained nothing](1010-a-queue-for-wide-plans.md). |

## Risks

1. **Guests wait for every host**, as wards do, even those with a short `maxMeters`. A lost box makes them all stale. Time a failover under 30709, and a run on 200 machines, where each source has hundreds of parts.
2. **A tag that turns common within a second** passes both limits at once. Its guests then start as after a lost gateway.
3. **One stream with all the guests** needs 1.4 cores of one thread. `settle` takes `Helpers`, which the first version leaves out.
4. **Tries of a common tag** cost hosts up to a piece of 600 kB each. Watch for them in `rush` and `shortage`.
5. **Mirrors make the index's code run on other data** in the same JVM, which may add recompiling.
6. **Two hours leave little for faults.** If time is short, leave the scouts alone.
