# Seed 20: the simulation took an unfinished drain for a finished one

**Found by** CI on bf150a70.

**How it showed.** "One machine acknowledged a write before the retirement of n1."

**Cause.** The check was wrong. It left out the draining n2, whose machine was the third. But n1 had been away for nearly all of that drain, so n2 still kept all 64 shards, and every commit needed two machines.
When n1 was spared for longer, the drain ended 4 s later, and the seed passed.

**Fix.** After such an acknowledgement, the check looks where the copies are. It fails unless every shard has keepers on two machines without the lost node. No fault, wait or seed changed.

**Test.** That seed of `SimulationTest`. The separate check of each commit's disks had found nothing in it, and does fail it once commits on one machine are planted.
