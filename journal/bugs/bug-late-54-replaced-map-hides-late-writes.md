# After a new map, a watch missed late writes

**Found by** the independent tests of roads and of staleness, run by a model.

**How it showed.** A watch with fewer than k members stayed fresh without a late report that only the new map brought within its reach.

**Cause.** `Touches` renews an extent when a query's reach grows. With too few members that reach was infinite, and the search's limit was applied later, inside the extent. So a new limit changed nothing that `Touches` looked at.

**Fix.** The reach is now the limit itself. A higher one is then a growth like any other, and a lower one takes effect after a lap, like any other. Between the switch and its first result, a query keeps the reach of the result that its subscriber still has.

**Rejected.** To renew the extent at the switch. A smaller new extent would then judge the old map's results that have yet to leave.

**Cost.** None.

**Test.** `ReplacedMapTest` failed before.
