# Questions about failed writes all went through the leader

**Found by** the independent test on 45 machines, run by a model.

**How it showed.** After some seals, the leader sent 157 MB a second and took 45,000 packets, where other nodes took 3,000. Cuts were committed at an age of 33 ms, not 9, and more gateways were sealed.

**Cause.** A gateway asks about a failed write by the way that has found one last. The way through a witness serves every shard, so after one find there no copy was asked directly again. The witness is the leader, and asks all three copies.

**Fix.** That way serves only while the shard's copies on other nodes leave their questions unanswered.

**Test.** `SieveWaysTest`, which was written with the fix.
