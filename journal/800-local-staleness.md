# 800: A late write makes stale only what it could change

## The problem

One failed write made its whole space stale for up to 10 s, and so did a queue of marks for one object in a client. Users are told not to act on stale results, so each such second was an outage. In a trial, a matcher skipped one request in seven on a healthy cluster.

The promise is now that a fresh result is the same as it would be with any of the late writes applied. So a gateway must prove, for each result and snapshot, that no late write reaches it.

## What has to be known

A write changes a result only if its object is in reach of the query with or without it. The new place is in the write. The other place is not, and it does not stand still: the object of a late mark goes on reporting, and an older report can arrive after a newer one has failed. So the place must be known **at the result's own snapshot**.

## Options

None of the losers was built. The figures are calculated for 15 gateways and 12 ledger nodes, whose round has about 1,100 messages.

| Option | Why not |
|---|---|
| Ask the ledger for the place once, and add the way that the object can go | Objects jump, as after a tunnel. That would mark less than the promise needs. |
| Let the sieve ask again and again | Two moves between two answers lose a place. For 10,000 writes it would also take 200,000 lookups a second. |
| Look for the id in the results that pass | A count has no ids, and a late mark can let in an object that the filter keeps out. |
| Each query actor follows all late ids | It multiplies the ledger's work by the actors of all gateways, and adds 180 messages a round for each actor of a gateway. |
| Send the places through the leader | Megabytes on the cutter's one thread, and a round later than the results. |
| Put the late ids into the log, and let feeds carry them | It is in step with the results for nothing, but the node at which writes fail is the one that cannot write. |
| **The gateway that has the ticket follows the object, and tells all gateways** | 27 messages a round for one troubled gateway. It reuses the following of ids, and changes nothing in the ledger or the regions. |

## The design

- **It fails safe.** Cuts still carry the age of each space's oldest ticket. They add the age of the oldest that is in no list, and name the lists. A reader may go by the second age only if it has those lists, up to its snapshot.
- **One kind of thing.** A *spot* is a place, the time of the write, and the snapshot at which it ends. While an object's place is unknown, as at first or after a ledger node is lost, its space has a spot that is anywhere.
- **Results wait for the lists**, for at most 100 ms. Both take two hops from the ledger, so either may come first. Without the wait, every lost race would make all stale for a moment.
- **A nearest query reaches to its last member.** A spot may come after the changes that it bears on, so a stream uses the farthest reach of the last half second or more.
- **Filters are left aside.** A late write may set tags, marks and fields, and any subset of them may apply. To test filters would need each object's whole state at every gateway.
- **Naming is the handover of given-up writes with a shorter lapse.** A sender never withdraws a name, since the sieve finds the write once it has applied. The lapse is 2 s, because a dead node's names make the whole space stale until then.
- **Pongs.** The Java client of 0.7.0 takes one stream's pong for all its streams. A pong that passes a write holds only where the marks were sent, so eager streams get it in a field of its own. A stream marks a query before 430 ms only when its subscriber's pong would otherwise get too old.

## Bounds

| What | Bound |
|---|---|
| A gateway's list | 2 MiB of rows, and 1 MiB more a second. It takes none unless all fit. No gateway takes any while the cut says that the space is stale for writes that no list will take, and all withdraw theirs half a second later. |
| Its messages | One to each gateway for each snapshot, and at most one in 4 ms for each list that the cut names, up to 50 ms |
| The sieve | 250 messages a second, and one more for 32 writes that it finds. Before, it sent one to each copy in each tick and one for each answer. |
| A query actor | Nothing but one stored word for each change while no listed write is 250 ms old. After much work for new spots, a stream pauses for up to 30 ms. |

Measured in one process on a busy machine, for 64,000 queries of 150 m in one city and 20,000 spots:

| The spots are | To index them | To search for all queries | For each batch of 50 more |
|---|---|---|---|
| On another continent | 12 ms | 1 ms | 0.7 ms |
| In that city | 10 ms | 72 ms | 12 ms |

The last figure would have filled the thread, at a batch in each round. So queries that are stale already are passed over, and the pause was added.

## What went wrong

- The list first asked the ledger about 1,000 of its writes in a tick. In a flood that tripled the sieve's bytes, and at 64 it still took 3 of a link's 5 Mbit/s. Now it asks about the writes whose objects have changed, and about four others.
- The first list stayed in force in an overload, where it kept nothing fresh. To let each gateway judge that by its own tickets was not enough either: in an overloaded `mixed` 53525, the search for spots took up to 57% of the query threads, while clients' waits made all stale anyway. So cuts now say whether lists are of any use.
- A stream that marks early for its pong also called older snapshots stale early, which cost 10 ms of staleness in a drill of a lost leader.

## What is left

- Writes that queue inside a gateway hold the cut's coverage back, and so still make all stale until they apply or are refused.
- The list of a silent node no longer follows its objects. Another gateway could take it over, if lists carried the rows.
- A gateway whose log was sealed still refuses the writes that waited there. Most seals follow a silence, in which pongs have passed those writes, so they must not be acknowledged later. The others come 280 ms after the write, when its sender does better to try another gateway.
