# Seed 58130: the simulation's senders did not fail over

**Found by** a sweep of fresh seeds, run by a model.

**How it showed.** "After the loss of [n0], stale for over 1000 ms", on b601bc59.

**Cause.** The test was wrong. Its limit is for senders who fail over, but they chose each retry's gateway at random. Four writes went to the paused node twice, so they were missing for 1.4 s, and results had to be stale.

Two more cases were of that kind. Some senders gave refused writes up, and a renewal without a key got only one try. With a retirement forced into every seed, 6 of 20 failed, one of them for [a real bug](bug-new-sim-1-write-left-in-an-ended-log.md).

**Fix.** While a loss is timed, first tries still go to the lost node, but no retry does, and every failed write is tried again. The limits are the same, and so is everything outside those seconds.
A renewal whose mark expires during the outage cannot be made good, so a rare seed may still fail for that.

**Test.** That seed passed with the first of these changes alone.

## Seed 267

It was once seen to run differently a second time. **That did not recur, and no cause was found.** Four runs in two JVMs had one fingerprint, and two more agreed in every byte of every message.

The suspect was the weak reference in `EventFile`. That holds only records of over 1 MiB, and this seed reads none over 4 KB.
A patched JDK also listed every walk over a hash table whose order can differ between runs, in about twenty seeds. It found eight places, and none depends on the order.
