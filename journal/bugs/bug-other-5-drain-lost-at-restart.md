# A restart dropped a drain

Found by the independent test of the operator's tools, run by a model.

**How it showed.** A node crashed while it was drained, and its supervisor restarted it. It took its work back, while `drain`
waited out its time and said that the drain went on.

**Cause.** `Membership` admitted each new process with no drain, and the command looked only at `drained`.

**Fix.** A new process inherits a full drain, unless that was finished and the old process had said that it stops. A node that is away
for over 8 s is no member any more, and joins anew. The command fails at once when its node no longer drains.

**Cost.** A drained node that is killed and started again within 8 s needs `--undo`.

**Test.** `DrainTest.aDrainGoesOnWhenItsNodeRestarts`.
