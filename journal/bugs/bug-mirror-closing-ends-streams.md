# A mirror that closes ends whole streams

**Found by** the independent test of mirrors, run by a model, before any release had them.

**How it showed.** 20,000 riders wanted a tag that 40 cars had, on four nodes with heaps of 400 MB. All were accepted, and fresh. Then 50,000 objects with that tag were loaded 900 km away. Two of the four streams were ended with "standing queries have reached their limit".

**Cause.** A guest is charged for one part. The mirror closed as too large, and every guest was given a part in each box that it reached, with no look at the room. A room that is overdrawn ends its largest stream.

**Fix.** A plan that has left a mirror gets its parts only if they fit, by the measure for large queries, since their merges will grow too. Otherwise it rests, stale as `costly`, and tries again. It keeps the room for one part meanwhile.
My first try let them fill the room and gave that one part back, and the stream was still ended.

I did not charge guests for the parts that they might need. That would refuse watches that a gateway can serve for as long as the tag stays scarce.

**Cost.** With the same script no stream ends. The riders are 44 to 82% stale for about 5 s, until the mirror of their district takes them. Without such a mirror, those that do not fit stay stale until others end.

**Test.** `MirrorsTest.guestsWhosePartsWouldNotFitRestAndTheirStreamGoesOn`, which failed before the fix.
