# strict-3: results stayed stale for 2 s after writes had resumed

**Found by** an independent check of the tests, run by a model, in the simulation. It was not run on real processes.

**How it showed.** On two machines, after the second's last node was removed, new writes applied at once while results stayed stale.

**Cause.** A gateway ends its log when a batch times out. The later batches depend on that one, but each waited out its own 3 s, and then counted as a refusal.

**Fix.** They end as `unknown` together with the first.

**Cost.** Such a write is told `unknown` sooner, and seldom where it would still have got its outcome. A gateway that gets no write afterwards
remembers its refusals for 2 s, as is meant.

**Test.** `TwoMachinesTest`, in `resultsAreFreshWithinASecondOnceWritesGoOn`.
