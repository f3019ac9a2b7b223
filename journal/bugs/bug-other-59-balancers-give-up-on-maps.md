# The balancers' recipes gave up on a put of a map

**Found by** the independent test of roads, run by a model, as a suspicion.

**How it showed.** Both recipes fail a call to `/v1/maps/NAME` whose node takes 2.5 s to answer. A put of 59 MB takes over 4 s, and applies all the same.

**Cause.** They take a node that is silent for 2 s to be frozen, and a put is answered only once the other nodes have the map.

**Fix.** Those paths get an hour, as loads do. HAProxy ends the call when the node fails its check.

**Cost.** Behind nginx, a put to a node that has frozen waits for its caller's own timeout.

**Test.** A case in `.ci/extra.d/balancers` failed before, for both.
