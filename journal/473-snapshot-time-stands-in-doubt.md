# Snapshot time stands still while it is in doubt

[440](440-time-in-doubt.md) stopped the marks' clock while a write was awaited, and let snapshots go on. So a mark could show for 250 ms past its `expires` with no outage.
The promise and `verify` were loosened to allow that. But then no caller can work out what a snapshot holds, which it could in 0.5.0.
An outside checker that holds marks to `expires` and the listed downtimes rejected 179 answers and exports in four minutes on five nodes ([472](472-histories-under-caps.md)), some before any fault.

The doubt itself is real: nobody can know yet whether a slow write is the start of an outage. What is not needed is a snapshot that lies inside it.

| Design | Verdict |
|---|---|
| A clock for marks that stands (a75f60ee) | Replaced, for the reason above |
| No cut while in doubt | Not built. Lookups, seals and changes of membership would wait for up to 250 ms. |
| **A cut in doubt gets the next microsecond as its snapshot** | Cuts go on as before. The first that serves takes the clock's time again, and says whether the gap was downtime. |

The step, the commit and the image each lose a field, and `MarkClock` is one sum again. `verify` and the promise have their exact form back.
It also mends the list of downtimes. Two of them were joined across a write if a cut in doubt came between, so the list could not explain some expiries and outcomes.

## What it costs

A snapshot can be up to 250 ms behind the clock while no write applies and one is awaited. Objects then expire that much later in real time, and ages are that much too low.
Freshness, pongs, leases and a write's `until` do not rest on it. They go by monotonic time, or by the clock's own reading.
The manager measures the hosts' lag by the clock too. So once no write has applied for 150 ms, it takes the hosts for slightly late, as it does after any pause in the cuts.

`RepairTest` failed with this change, and was wrong. It counted every image in the cluster to show that a returning node needs none. But once that node has caught up, others take over copies from its small heap, by images.
They did so before as well, 200 ms earlier in simulated time and yet just after the test had looked. It now forbids any image to the returning node, until the test ends.
