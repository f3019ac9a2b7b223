# late-3: behind nginx, gRPC writes at one cut-off node made all results stale

**Found by** an independent try of the fix of again-1, run by a model. That fix left it.

**How it showed.** One node of five reached only the leader. From 12 s after the cut no result was fresh, though every write applied on a retry.

**Cause.** The recipe named the proxy only to HTTP requests, so the node took its share of all gRPC callers for one sender who stays.

**Fix.** The recipe sets `Starling-May-Repeat` on gRPC calls too, as that for HAProxy does.

**Cost.** Through nginx, gRPC says `unknown` in place of `refused`.

**Test.** `.ci/extra.d/balancers` reads the headers that nginx sends.
