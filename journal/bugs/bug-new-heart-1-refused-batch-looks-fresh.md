# heart-1, loads-2: a live batch was refused in every try on a narrow link, and results were fresh

**Found by** the independent test of the core, and by an independent try of the fix of [large-1](bug-new-large-1-failing-request-looks-fresh.md), both run by a model. That fix left it.

**How it showed.** On an uplink of 10 to 40 Mbit/s, a batch of up to 1 MiB was refused in each try. A car's small writes applied there in between, and up to 855 of 871 lines were fresh.

**Cause.** An applied write ends a run of refusals after 300 ms, and each try took longer to fail. Only requests of over 1 MiB kept results stale.

**Fix.** A live request that got stuck on its way and fails 0.3 to 5 s after another, with applied writes between them, makes its gateway count as refusing for 2 s, and so does each further failure.
Without that condition, results stayed stale for 2 s after a stall of all writes, which `TwoMachinesTest` showed. A gateway goes on counting so while a live request from that time has waited for over 120 ms,
or results were fresh for 0.1 s at each failure. In the finder's cases that still failed, 0 of 2,130 lines were fresh. With [heart-2](bug-new-heart-2-backlog-sealed-out.md) the retry also gets more time.

**What is left.** One failure alone makes nothing stale, as after any single burst of refusals. So results can be fresh between the first two. Later runs had 0 to 18 fresh lines, of 145 to 1,203.
To be stale for 2 s after every single failure would turn each short pause of a gateway into an outage of all results.
At 10 to 15 Mbit/s, where the gateway itself falls seconds behind, 0 to 19% of the lines were fresh. The likely cause, which was not confirmed, is that
such a gateway's refusals count only once a sender has stayed for 10 s.

**Cost.** Two separate failures of this kind at one gateway within 5 s make all results stale for 2 s.

**Tests.** `NarrowLinkTest.andForOneOfAClientsSizeFromItsSecondFailureOn`. `andFromItsFirstFailureOn` is expected to fail.
