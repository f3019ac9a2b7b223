# A `write` token could restore fences

**Found by** an independent test of the operator's tools, run by a model, in reading.

**How it showed.** Over gRPC, a writer could send a fence operation with `restore`. It could thus put a lower version over a higher one, or plant deletions by the thousand.

**Cause.** Only the writes of objects asked for the role that a restore needs.

**Fix.** Such a request now needs `admin`, and is refused whole. The command always had that role, and HTTP has no such field.

**Test.** `AccessTest.grpcMethodsNeedTheirRoles`.
