# Two tests of the upgrade gate could fail by chance

**Found by** reading the tests for races.

**How it showed.** With a pause of half a second before the gate's question, `UpgradeGateTest.oneNodeOfAnEarlierReleaseHoldsItBack` failed,
and `aNodeStartsBesideNodesOfAnEarlierRelease`, which is expected to fail, passed.

**Cause.** The tests were wrong. Their node of an earlier release took one call, and after 250 ms the gate's lookout calls too. The gate then heard nothing.

**Fix.** That node takes every call, as a real one does. The assertions are unchanged, and hold with the pause.
