# A small node on a new machine was filled with twins

**Found by** a developer, following a lead from the independent test of members and roles, run by a model.

**How it showed.** Three nodes of 900 MB on one machine held 900,000 cars, and one of 128 MB was added on a second. It went to 162% of its memory for data and stayed there. All new ids were refused.

**Cause.** Its copies kept to its room, but its regions did not. Twins had to be on different machines unless one had four fifths of the threads, whatever the memory. Zones, and a cluster of two nodes, had the same fault.

**Fix.** A node, machine or zone with over 70% of the memory does not count either, while the rest lack room for 1.1 copies of all regions. It counts again from 1.3.
In the same run the small node stayed at 93%, and all ids applied.

**Cost.** Twins then share the large place, and on two nodes a box has one region. `status` says so. The small node's copies still take it to about 95%, so the fleet can grow little.

**Test.** `SmallNodesTest.theyAreNotFilledWithTwinsForTheSakeOfTheirPlaceUntilALargeOneIsThere`.
