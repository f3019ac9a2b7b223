# The map showed untrue figures as live

**Found by** the independent test of the map in Chromium, run by a model.

| How it showed | Cause | Fix |
|---|---|---|
| For 9 s after the leader died, the count was down to a third, and boxes kept its colour. | A new leader has no report of the dead one's regions, and listed them with no objects. The page added those up. | The count is a query's, and turns grey with it. Such a region has its twins' count, and the page draws only regions of nodes that are heard. |
| With spaces, the count included removed ids. | It was the space's use of `maxIds`. | The same query |
| A dead node counted as up for 8 s. | Every member counted. | Only those that are heard do. |
| For a token of one space, a dead node's row vanished. | Its status left out the lost nodes. | It has their names. |
| A frozen node showed itself as a healthy leader for 11 s. | The page waited for its call to time out. | After a second without a status, all rows say so. |
| The tag `on duty` matched nothing. | The filter was split at spaces. | It is split at commas. |
| One Restart button restarted two nodes. | Two crashed voters of three can only return together. | The buttons then say "Restart all". |
| A button lost the focus, and on a phone the notice covered the page. | The button was disabled, and the notice had no bound. | `aria-disabled`, and a height |

A box's figures are those of all spaces, and now say so. Without a majority there is no status, so a reloaded page lists no nodes.

**Cost.** An open map also counts its space's objects, as seldom as it samples them.

**Tests.** `.ci/browser/cluster.test.js` kills the leader under an admin's page and a space's. `DepartingNodesTest.theStatusShowsNoEmptyRegionOfADeadLeaderAsServing` was expected to fail.
