# An oracle that keeps no copy of the fleet

## The problem

The oracle has to know where 4,000,000 objects were at any snapshot, while 2,000,000 reports a second go by, for half an
hour, and while nodes fail. On real machines several clients share the load, and their records must be small enough to
collect in one place.

## Options

These were weighed by calculation. Only the last was built.

| Option | Why not |
|---|---|
| Log what was sent | 12 bytes a report are 24 MB a second, or 43 GB in half an hour. |
| Simulate each object step by step, and keep its recent reports | With an expiry of 30 s and refused writes, any of the last 15 may be the current one: 720 MB before any lag of the checker. A merge would have to run the whole simulation again, in order. |
| Make a report a function of the seed, the object and the time | Chosen. The oracle keeps only the acks, and the parts of a load need nothing from each other. |

The price is in the city. Objects cannot choose their way as they go, so they shuttle on 64,000 routes that are laid in
advance, on a repeating cycle of speeds. A quarter of the hotspots' routes lead on to another hotspot, which shifts the
weights. The busiest 1% of cells held 19.4%, 19.9% and 20.9% of the fleet after 20 s, 30 minutes and an hour at scale 1,
and 17.4% to 24.4% at scales 0.02 to 0.25.

## Checking without searching

The oracle never computes an answer of its own. An answer implies a claim about each object: it is this member, or it
lies beyond the last one. So the oracle puts a few seconds' answers in a grid, scans the reports past them, and tests
each object alone. That shares no idea with the server's index. It also makes writes of unknown fate cheap: each clouds one
object, where a second search would have to try their combinations.

Which snapshot applied a report depends on its shard, so exact acks cost a bit or two a report. A shared run therefore
checks answers only in windows of snapshot time, and rounds the acks between them. The period divides the expiry, so
rounding cannot move an expiry into a window either.

## What failed

- **The probes slowed what they measured.** Freshness probes were looked at on the client's threads after every frame,
  for up to 60 s. In a stadium run at scale 0.1 on a busy machine the client fell behind, probes piled up, and 99.5% of the
  queries stayed stale for the rest of the run. Looking at probes was the largest item in the profile of that thread. Now
  a thread keeps 500, and the others are looked at in turn elsewhere, which can only make their times longer.
- **A false alarm.** The first run at scale 1 reported 38 wrong answers, all of those printed for objects that "had not
  reported". The oracle dated a refused round by the newest snapshot seen before it was sent. The first acks had been slow,
  so that was 0, the round looked ancient, and the rounds before it were forgotten. Only acks date a round now.
- **Too few watch threads.** One thread for 80,000 queries saturated, the gateways treated the bench as a slow subscriber,
  and their resets kept it behind. The bench's figure for the library hid this: it listed the library's threads before the
  watch threads had started. With one for 25,000 queries, and a client for each thread that writes (commit ecebd34), none
  was over 36% busy at the full load.

## The client's collector

Five nodes and the bench on one quiet 32-core machine, JDK 17, 30 s of warm-up and 14 s measured, one run each:

| Collector | Scale 0.5: p99 freshness | Client cores | Longest stop | Scale 1: updates a second | Client cores | Longest stop |
|---|---|---|---|---|---|---|
| ZGC, which gets no huge pages | 62 ms | 4.5 | 8 ms | 855,000 | 10.7 | 103 ms |
| G1 with huge pages, 1 GB young | 63 ms | 3.7 | 33 ms | 1,024,000 | 7.4 | 94 ms |
| Shenandoah with huge pages | 48 ms | 3.9 | 14 ms | 2,000,000 | 8.5 | 36 ms |

Shenandoah won then. At that commit the cluster could fall into a storm of failovers at scale 1, so the lost throughput need
not be the collectors' doing. With far less garbage, [G1 has since replaced it](61-client-cost.md).
