# other-26: on a quiet topic, `ingest` outlived its four minutes

**Found by** the independent test of the connectors, run by a model.

**How it showed.** It still ran, and logged nothing amiss, 300 s after the cluster had been killed. That repeated with a real broker.

**Cause.** Only a waiting record or call had a time limit.

**Fix.** It asks for its space's rate every 10 s anyway. `Presence` ends the run once all those calls have failed for four minutes.

**Cost.** None.

**Test.** `PresenceTest`, with a scripted clock. No test waits the four minutes out, so the whole command was tried by hand.
