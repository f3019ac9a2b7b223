# other-44: the map's count looked live, and a phone hid what was tapped

**Found by** the independent test of 0.7.0, run by a model.

**How it showed.** Among two million objects, the count was 3.6 s old while the page said "live". On a phone, the description of the region covered the rider and an area's count, and an area's first corner could not be seen.

**Cause.** The count and the dots are one-shot queries, repeated at a pace that a large fleet can afford. Only their answers' `stale` marks were shown, and those say nothing of the time since. A tap is also reported as a move of the mouse. A polygon of one corner has no line.

**Fix.** The page shows the age of the count and of the dots, from when each was asked for. The description follows only a pointer that can hover. A ring marks the first corner, and is as wide as the tap that closes the area.

**Tests.** "shows how old the count and the dots are" and "works by touch on a phone", in `.ci/browser/node.test.js`.
