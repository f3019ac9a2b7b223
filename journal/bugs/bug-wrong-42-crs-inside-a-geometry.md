# wrong-42 and other-41: a `crs` was ignored inside a geometry, and refused in some of its right forms

**Found by** the independent test of users' reports, run by a model.

**How it showed.** A zone from PostGIS in the Tokyo datum loaded silently. A file in WGS 84 whose `crs` was a link or a GML name was refused.

**Cause.** Only `fences load` looked at a `crs`, and only on collections and features. The reader of areas skipped it, so no query or fence over HTTP checked one at all. The pattern wanted the code at the very end, after a colon or a slash.

**Fix.** `Datums` now lies beside the reader of areas, which calls it for every object. So do points and the file's own levels. It also takes a code after `#`, a link's format, a system of heights, and a `crs` that is a plain string. gRPC has no `crs`.

**Cost.** A query or fence over HTTP whose `crs` is unknown now gets status 400, even if its numbers were right. A link is never followed, so one to a local file is refused.

**Tests.** `ReadersTest.anotherDatumIsRefusedAtAnyDepth`, and `refusesItInsideAGeometryToo` and `takesWgs84HoweverItIsNamed` in `FenceFileTest`.
