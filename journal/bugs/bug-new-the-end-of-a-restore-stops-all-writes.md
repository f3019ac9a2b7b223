# The end of a restore stopped all spaces' writes

**Found by** the independent test of the operator's tools, run by a model, on real processes.

**How it showed.** A standby took a later backup, whose cluster had forgotten 120,000 of 150,000 ids. At the end, no write of another space applied for 10 s on three nodes of one core. On starved cores the restore itself failed.

**Cause.** The last pass sent one part of each of the 64 shards at once. A part has 2,048 ids, so one step could end 131,072 objects.

**Fix.** `LastPass` sends four parts at a time. That is less than the restore's other writes may have under way.

**Rejected.** A table could refuse a part as busy after some objects. Each retry would then scan the part again, and scanning 64 alone took over a second.

**Cost.** The last pass takes 16 times the round trips: about 32 for a small fleet, and 500 for 4,000,000 ids.

**Test.** `LastPassTest`, which fails with 64 at a time.
