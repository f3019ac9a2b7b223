# wrong-1: standing queries froze and were called fresh

**Found by** the independent test of queries, run by a model.

**How it showed.** After a burst of large watches, or a pause of two hosts, circles on a healthy host never changed again, under
progress that called them fresh.

**Cause.** The gateway counted its parts at each host, and guessed that a host had ended a part when a one-shot plan had one part
and its entry was whole. A plan of two parts that had just lost one met that test, once for each entry. The count fell to 0, the
gateway let the session lapse without placing its parts again, and the next session's frames vouched for them. A scripted order of
these events gave the wrong answer on the old code.

**Fix.**
- The guess and the count are gone. The gateway drops every part itself, one-shot ones too, and what it has at a host follows from
  its table of parts. So it no longer matters how a one-shot query loses a part.
- Every end of a session places that session's parts again, also when none is known.
- Each order carries a digest of the gateway's parts. The host compares its own before each frame, and a frame that says they differ
  ends the session before it is read. A part that the host has ended, and that the gateway has not dropped after 2 to 6 s, is such a
  difference too.

**Cost.** Two new fields between nodes, 9 bytes an order, a hash for each install and drop, and a drop of 8 bytes for each one-shot
query. Not measured.

**Test.** `LostPartsTest`. All four cases failed before the fix. `StrainTest` and `EndedSessionsTest` take the simulation to results
in pieces, full queues and ended sessions.
