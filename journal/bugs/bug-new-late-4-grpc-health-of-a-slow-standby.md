# late-4: gRPC's health said SERVING where `/readyz` gave 503

**Found by** an independent try of the fix of [ports-1](bug-new-ports-1-kept-connections-closed.md), run by a model. That fix caused it.

**How it showed.** A node stood by behind a plain link of 100 ms. A sender that followed gRPC's health stayed on it, had 23 of 23 writes refused, and made all results stale.

**Cause.** Only `/readyz` looked at the new advice that a node wants no new callers.

**Fix.** Both do. It costs nothing.

**Test.** `PassedBacklogTest.itsGrpcHealthSaysTheSame`.
