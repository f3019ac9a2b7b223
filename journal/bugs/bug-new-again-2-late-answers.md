# again-2: a cut-off node's late answers kept `ingest` on it

**Found by** an independent try of the fix of [senders-2](bug-new-senders-2-behind-at-a-cut-off-node.md), run by a model. That fix left it.

**How it showed.** Behind a balancer, in about one cut of six, fresh results lacked reports that Kafka had had for 1.1 s.

**Cause.** The node answers after a second what it could not pass on, and the client took any answer for a sign of life.

**Fix.** The client goes by the age of its oldest word that has no answer.

**Cost.** A sender with a round trip of over 100 ms opens up to eight more connections while it is behind.

**Test.** `BehindTest.itGoesRoundANodeThatAnswersLateToo`.
