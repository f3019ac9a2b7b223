# `replay` moved removals and reports past an object's marks

**Found by** the independent test of clients and connectors, run by a model. The first fix of [loss-16](bug-loss-16-lines-with-equal-times.md) caused it, so no release has it.

**How it showed.** A file had a removal, a ban and a late report of one object, all with one `at`. After `replay` the ban was gone, and it exited with 0. A claim was lost in the same way.

**Cause.** The lines swapped places to get into the order of their versions, which put the removal behind the ban.

**Fix.** Only the late line moves, and only ahead. So a mark still follows every line that it followed in the file.

**Cost.** None.

**Test.** `TracesTest.aMarkStaysBehindTheLinesOfItsTimeThatItFollowed`.
