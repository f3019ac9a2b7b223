# The lead went round, and a late sequencer kept it

Found by the review of loosened tests, run by a model.

**How it showed.** If leading made a node slow, the lead moved every 5 to 10 s for ever. If only the leader's sequencer thread was late, it never moved.

**Cause.** The length of a node's rest lived in the leader's memory, so each new leader began at 4 s. Lateness was measured only on the agent's thread.

**Fix.** The length is in the node's record. Each voter's sequencer times a pulse to the others, from when it was due until the first answer, and a leader whose
delay is far above theirs is slow. The sequencer's own lateness would not do: a slow disk makes it late on every voter alike.

**What is left.** If every voter is slow while it leads, the lead still goes round, once in 256 s.

**Cost.** Six small messages a second from each voter to each other, and their answers.

**Test.** `CutterTest`.
