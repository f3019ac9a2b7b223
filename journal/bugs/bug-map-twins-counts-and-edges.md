# The map named a spare twin, miscounted a small area and misdrew a large one

Found by using the map as a new user would. Each fix has a case in `.ci/browser/node.test.js`, and all three fail without the fixes.

| What showed | Cause | Fix |
|---|---|---|
| The wrong node, and "0 queries" | Of a box's twins, the page kept the last in the status. | It draws the one with the largest share, and names all that answer. |
| "about 0 inside" for an area with one member | With a corner out of view, the sampling rate came from the regions' totals, and never changed. | The rate follows the sample, by the rule that the fleet's dots use. So it also follows an area that fills or empties. |
| A very large area counted objects outside its outline | Edges are straight in degrees, but were drawn straight on the Mercator projection. | The outline has a point every 0.05° of latitude. |

An exact `count` query beside the sample was the other option. It would make every open map cost a whole area's members, so it was not built.

The second case then failed once in CI, and showed a fourth bug: a new area had the last one's count until the label's next update. It is now updated at once.
