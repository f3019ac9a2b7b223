# "Show all" did nothing if one of its queries was refused

**Found by** CI, where the browser's test of a large fleet failed once.

**How it showed.** The map did not move. With the node paused for 1.5 s at the click, the test failed at that line. What refused a query in CI is not known.

**Cause.** The button asks up to eleven queries, and dropped the click at the first failure. A node refuses queries for a moment after a pause of under a second.

**Fix.** The page tries again after each status that it gets, unless the map has been moved since the click. The paused run now passes.

**Cost.** While a cluster gives its status and refuses these queries, a page keeps asking them.

**Test.** In `.ci/browser/node.test.js`, "shows all though a query for that is refused, unless the map is moved meanwhile".
