# callers-5: behind a balancer, one frozen node hid that `ingest` was behind

**Found by** the independent test of the clients and `ingest`, run by a model.

**How it showed.** `ingest` reached the cluster only through HAProxy, and its node froze. For 5 s, results at the others were fresh while behind Kafka.

**Cause.** The word "behind" had one link for each address, and a silent link is kept for 5 s.

**Fix.** While no link answers the word, another is opened every 100 ms, up to eight. The silent ones are kept, since they may only be slow.
In two real runs no fresh line was a second behind. Those runs do not tell this fix from [the word's own link](bug-new-callers-2-narrow-link-looks-fresh.md), which may have led to another node.

**Cost.** Up to eight more connections while a sender is behind and hears nothing. One that reaches no node can still tell nobody.

**Test.** `BehindTest.theWordGoesRoundAFrozenNodeBehindABalancerOnOneMoreLink`.
