# The live map looked better than the cluster was (K147, K156)

**Found by** an independent test of the map in Chromium, run by a model.

| How it showed | Cause | Fix |
|---|---|---|
| "live" while late writes made results stale | It read only the flag of the whole stream. | It is live only if each of its queries and its sample are, and it gives the cause. |
| A fix of six hours ago looked current. | It showed only the age of its own questions. | The finder, the five nearest and the pointer show the age of a fix that is over 10 s old. The stream asks for every report, or a parked car would seem silent. |
| Events were left out. | Each new stream began at `now`: after a stale line, a hidden tab, and once a minute. | It goes on from its cursor. It skips ahead only if that is refused or stays 5 s behind, and marks the gap. |
| A resting pointer named a dead host. | Only a move renewed the text. | Each refresh does. Without a status it names no host. |
| Ten minutes after one node of five had died, it said "4 of 4 up", and `status` had no problem. | A loss was dropped when it stopped counting towards the majority. | It stays, without its snapshot, while the cluster is smaller than before. Planning goes only by those that have one. |
| An even fleet had hot spots. | Each dot of the sample was blurred over 20 pixels, where it met one or two others. | A dot is spread until it meets 100 others, so a real crowd stays sharp. Lone dots are drawn as specks. |
| A double click on Kill restarted the node. | The button had changed its meaning between the clicks. | The second click of two does nothing. |
| "no status" of a node that answered (K156) | It read only the silent nodes from the refusal. | It also says which answer, and that the rest are unknown. |
| A GeoJSON file with `NaN` got advice for programmers (K156). | The command quoted the parser. | It uses the server's words. |

A kernel that is chosen for each pixel, and not for each dot, was rejected: it paints a false halo around a crowd.

**Cost.** The page's stream gets a line for each report of up to six vehicles. The glow takes up to ten passes over its grid, where it took two. A node that has vanished holds up `starling upgrade` until it is replaced or drained, however long ago that was.

**Test.** In `.ci/browser`, all of `truth.test.js` and the last two cases of `ages.test.js` failed before, in Chromium. `cluster.test.js` has the pointer and the words, and `demo.test.js` the double click. `AbsentPlacesTest.oneNodeOfFive…` and `FenceFileTest.aNumberThatIsNotFinite…` failed before.
