# A gateway's own outage excused a dead host

**Found by** the simulation, in seed 30.

**How it showed.** The leader lost its power 2.3 s after a long partition had ended. One gateway left its host only after 1.2 s, and was stale meanwhile. The others took 0.5 s.

**Cause.** A gateway waits longer for a silent host if most hosts have lately been late. While it is cut off, all look late, and it remembered that for seconds.
That was read from the log and then scripted. The seed itself has drifted since.

**Fix.** The remembered lateness is at most the time since the gateway's last outage.

**Cost.** After an outage, a host that is silent for half a second beside a punctual twin loses its parts, as at any other time.

**Test.** `TwinsTest.theGatewaysOwnOutageDoesNotExcuseAHostThatDiesSoonAfter`, which fails without the fix.
