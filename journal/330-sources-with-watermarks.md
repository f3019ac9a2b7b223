# Named sources with watermarks

## The problem

In 0.5.0 a reader of a queue could only say "I am behind". A dead reader said nothing, and that looked like health. An
independent review, made by a model, killed `ingest` and got fresh results for 30 s. A surviving process spoke for a dead one
only after 1.5 s, and the cluster stopped waiting 10 s after an outage.

## The decision

A reader must now prove that it is caught up. Its source is registered in the replicated state, and it keeps vouching for a
time. [The manual](../docs/sources.md) describes the result. The other options below were ruled out by argument, and not built.

| Question | Chosen | Rejected, and why |
|---|---|---|
| How is the time given? | A snapshot from a reply, plus milliseconds on the reader's monotonic clock | An age: a report that waits in a socket would vouch for a later time. Wall time: clocks may differ. |
| Who judges it? | Each gateway, for each result, on its own clock | A flag in each cut: when cuts stop, the last "fresh" would hold for another 430 ms. |
| What does Raft store? | Names and numbers of parts when they change, and the oldest watermark in each cut | Every part's watermark: 8 bytes for each of 400 partitions, up to 125 times a second. |
| What is a source? | A queue with numbered parts, for which any process may vouch | A process: each restart would leave a name behind, and an unread partition would have none. |
| How does a report survive a fault? | It goes through two gateways, which repeat it in each beat until a cut answers | One gateway and a timeout: that would come on top of the writes' own failover. |

Snapshot time is not true time. It slews by up to 5%, so every conversion rounds a span against the source. It can also jump
when a leader begins. After a restart with slow clocks, it even goes on as if there had been no outage. So the milliseconds that
a reader counts never carry a report past the start of a term. With both rules taken out, `SourcesTest` fails once for slow
or fast clocks, and once for the restart.

## Measurements

Three nodes, one broker, two `ingest` processes and a producer shared four cores. Six cars reported 50 times a second on four
partitions, and one caller asked one-shot queries 20 ms apart. "Worst" is the oldest acknowledged record that a fresh answer
lacked. Each version ran once. The host withheld under 0.5% of the machine's CPU time.

| Fault | Worst in 0.5.0 | Worst now |
|---|---|---|
| One process frozen | 1,389 ms | 416 ms |
| One stopped with SIGTERM | 1,443 ms | 422 ms |
| One killed | 1,352 ms | 360 ms |
| A partition added | 1,193 ms | 365 ms |
| The last process killed, then all nodes restarted | 20,384 ms | 378 ms |

I expected failovers to turn stale more often, since the proof must now travel through the failure too. The opposite happened.
The old word had to be given at 300 ms, to arrive in time, and then held for 500 ms. A watermark may use the whole allowance.

| A node is frozen | Failovers with stale answers in 0.5.0 | Now |
|---|---|---|
| The leader or another, on the load above | 6 of 6, with 14 to 22 each | 0 of 6 |
| The leader, with 400 partitions and a transaction every 80 ms | 6 of 6, with 18 to 24 each | 2 of 7, with 5 and 7 |

## What it costs

- A stopped `ingest` keeps all results stale until it is back or retired.
- Reports ask for cuts, so a cluster with a source never falls quiet. On the light load above, the caller got 252 answers in
  10 s, against 316; on the wide topic it got 298 against 360. That is 6 to 8 ms more for a query. The likely cause is that it
  waits for a round, as it does in any busy cluster.
- Without sources, no message grows. The path of a write has one test of a flag, as before.

## What stays

`behind` is a documented field, and its senders have no name. They share one unnamed source, which uses the same messages and
the same check at the gateway. Nobody can retire it, so it keeps the timers that end its waits. Treating its silence like a
named source's would have made results stale whenever such a program ended.

Pongs still speak only of writes that reached a gateway. Holding them back to the watermark would make a source that is behind
look like a dead link to every client. A line that a gateway has rightly called fresh can therefore age on its way by as much
as the subscriber's own limit, on top of the watermark's age.
