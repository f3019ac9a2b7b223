# writes-2: a running `ingest` never reads a topic that was made again after a change of leader

**Found by** an independent test of the fixes to the write path, run by a model. The fix of wrong-11 had been tried only on fresh brokers.

**How it showed.** After one restart of the broker, `ingest` said that it read the new topic from its start, and read nothing.

**Cause.** A last commit of the old topic reached the new one, with the old leader's epoch. A consumer that sees an epoch in a
commit ignores all metadata with a lower one.

**Fix.** The epoch goes into the commit's metadata, beside the topic's id, and is given to the consumer only if that id is still
right. Leaving it out would have hidden a log that was cut short while `ingest` was down.

**Cost.** Other consumers of the group see no epoch.

**Test.** `IngestFaultsIT.commitsNoLeadersEpochWhereItWouldHideANewTopicsLeaders`. It checks the commit, since the race itself needs timing.
