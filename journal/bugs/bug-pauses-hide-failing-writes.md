# A node that was short of CPU hid its failing writes for 2 s

**How it was found.** On starved cores, results were once fresh on and off during the first 2 s in which a node's writes failed. No record of that run was kept.
[An earlier fix](bug-fresh-between-debts.md) was thought to cover it, and did not. The 2 s led to the cause, since one constant of `Debts` had that value.

**Cause.** [The grace after a pause](bug-short-pause-stales-all.md). Each gap of 200 ms between a node's turns held back all its debts for another 400 ms, until they were 2 s old.
A starved node has such gaps all the time. The debts that got through between two gaps made results stale until they were paid or lapsed, and those behind them were held back again.
In the simulation, a node that runs for 100 ms of each 400 kept results fresh without a refused write. An existing test allowed exactly that, for 2 s.

**Fix.** A pause holds back no debt. The grace was itself a wrong answer: a node that has woken knows that a write has waited for over 500 ms, and can say so. Two constants went with it.
Only the sieve still gets time after a pause, once, before it calls results stale for writes that it has yet to check. It hands on each unpaid one meanwhile.

**Cost.** If a sender waits through a gateway's pause of over 400 ms, results are stale from the waking until its retry applies. That is true, since they lack its write.
A sender that has gone elsewhere meanwhile makes nothing stale, as before. `DebtsTest` has all three cases. The two tests that allowed the grace now forbid it.
