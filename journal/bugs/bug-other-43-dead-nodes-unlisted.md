# other-43: dead nodes vanished from `status` and the map

**Found by** the independent test of 0.7.0, run by a model.

**How it showed.** Ten minutes after a voter of three had died, the map said "2 of 2 up". Without a majority it marked only the first of two dead nodes.

**Cause.** The status listed losses, which lapse, and not absences, which last while the cluster waits. The command's table showed neither. Without a status, the map kept the marks of the last one.

**Fix.** The status lists both, and the command shows them as `down`. Without a status, the map shows the node's refusal, and marks those that it names as awaited.

**What is left.** A node without a leader knows only the voters and seeds, so the map says "no status" of all others. The map reads the names from the refusal's words, which the browser's test pins.

**Tests.** `AbsentPlacesTest.aVoterIsListedForAsLongAsItIsAwaited`, `StatusReportTest.listsALostVoterAsDown`, and the last case of `.ci/browser/cluster.test.js`.
