# Watch threads on demand

## The problem

The Java client had one watch thread unless its user asked for more. When that filled, all its queries went stale while cores idled. A gateway also serves each stream on one thread, so one large stream filled that.

## Options

| Option | Verdict |
|---|---|
| A fixed number from the cores | Every thread has its own streams, so a small client would cost the cluster many times as much. |
| Helpers share each frame by query number | It reacts at once and costs the cluster nothing. But they would share the result lock and each stream's marks, and sockets and first results would stay on one thread. Not built. |
| Only new queries go to a new thread | It cannot help queries that are running. Not built. |
| **Watchers that share nothing, and pass queries on** | Chosen. A move is a failover of one query, which the client already does without a stale moment. |

A watcher times its own work by the clock, since a thread whose core is withheld is just as full. After two windows of 250 ms above 55%, it passes queries to one that is below 45%, or starts one.
It passes at most 20,000 a second, and none while the taker owes results, since the cluster starts each again. Results of over 1,000 members stay. A thread that has not been needed for 30 s gives its queries back.

**Listeners still take turns by default.** Programs written for one thread share data between listeners, and a race that appears only under load is the worst kind.
So the library's own work runs side by side, and the calls to listeners hold one lock. `concurrentListeners` lifts that. If listeners take three quarters of the time, no thread is added, and the client logs why.

## Measured

`ahead` at 0.25 on three nodes, with the client's threads held still for 65% of their time during 14 of 22 s. One run each, on a shared VM.

| | One thread | On demand |
|---|---|---|
| Stale share | 58% | 0.000002% |
| Freshness p50 / p99, ms | 419 / 794 | 24 / 181 |
| Busiest watch thread, cores | 0.36 | 0.19 |
| Library cores | 0.61 | 0.68 |
| Watch threads at the end | 1 | 4 |

The warm-up had already started three threads, the first two of them while the code was cold. So this run does not show how quickly one thread reacts to a sudden slowdown. By the limits above, moving 40,000 queries takes about 3 s.

## Work that grew with lateness

A progress report searched up to 32 claims for every query that was behind. Snapshots only rise, so an old lower bound still holds. `Stragglers` keeps that bound, looks at once only at newcomers, and renews it with 128 looks for each report.
A report's snapshot can therefore trail by a second while thousands of a stream's queries are behind. This was not timed by itself.

## Not done: results that stay packed

Members already stay encoded. What is left is to log changes and fold them in only when a result is read. Fetching and applying take 57% of a watch thread, and the profile shows no other large part.
A listener that reads its changes needs the leavers' ids and the movers' places, so it would pay all of that back. Only the bench would win, and its figures would flatter.
