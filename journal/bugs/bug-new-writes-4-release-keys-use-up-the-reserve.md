# At full memory, the keys of releases used up the reserve

**Found by** an independent test of the fix of [wrong-8](bug-wrong-8-late-copies.md), run by a model. That fix caused it.

**How it showed.** A full cluster got about 290,000 releases of claims that nobody held, each with a new key. It then
refused to lift a ban, or to change a car's own tags.

**Cause.** Those keys came out of the overdraft that keeps the fleet working.

**Fix.** They may take only half of it.

**What is left.** Beyond that, a release that frees nothing is refused. To call it `applied` without keeping its key would
let a late copy drop its holder's next claim once there is room again, and no bounded memory can keep all such keys. A
release that frees a mark is never refused.

**Why the rest has no fix.** Promise L6 wants the release applied, wrong-8 wants its late copy to do nothing, and memory is
bounded. Once more releases have come than memory can tell apart, a table cannot know a late copy from a new release. It
must then refuse the first, obey the copy, or refuse the holder's next claim or release after there is room again. The
first is the only one of these that changes nothing for any driver.

**Tests.** `GrowthTest.releasesThatFreeNothingLeaveRoomForWhatKeepsTheFleetWorking`, and
`OpenLimitsTest.aFullTableTakesAnyNumberOfReleasesThatFreeNothing`, expected to fail.
