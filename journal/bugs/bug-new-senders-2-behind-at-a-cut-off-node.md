# senders-2: a node that was cut off swallowed the word that `ingest` is behind

**Found by** an independent try of the fixes to the clients, run by a model.

**How it showed.** Behind a balancer, `ingest` said that it was behind to a node that was then cut off. The other nodes' results were fresh for 3 to 5 s.

**Cause.** The node answered that word at once, though it could not pass it on, so the client saw no reason to try another.

**Fix.** It answers once a cut shows that the leader has had the word, or after a second. Refusing it once the lease has ended would have left a gap of half a second.

**Cost.** Up to 20 more cuts a second in an idle cluster, while a sender is behind.

**Test.** `SenderBehindTest.aGatewayAnswersOnlyOnceTheLeaderHasTheWord`.
