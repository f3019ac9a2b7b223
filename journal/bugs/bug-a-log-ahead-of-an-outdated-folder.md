# An old folder did not open if its log was a level ahead

**Found by** the test of stored formats, once no node ran at level 6. It was never released.

**How it showed.** The folder of 0.7.0 names level 5, and its sequencer's log has level 6. A node that stops between storing an upgrade and applying it leaves the same. This release ended there with "The cluster is at level 6".

**Cause.** The sequencer took each level in its log for one at which the node must run.

**Fix.** It passes over levels that are outdated. The node awaits a level either way, and a peer that runs at an outdated one is still kept out at the border.

**Cost.** None.

**Test.** `FormatsTest.aDataFolderKeepsItsSpacesFencesEventsSourcesAndMaps` failed before, for 0.7.0.
