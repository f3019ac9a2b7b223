# ports-2: through HAProxy, a gRPC caller with gzip could not write

**Found by** the independent try of the fixes to the port, run by a model. [The fix of doors-1](bug-new-doors-1-slow-call-blocks-others.md) caused it.

**How it showed.** Every `Write` ended with UNIMPLEMENTED, "compressed messages need HTTP/2".

**Cause.** The recipe sends lasting calls as HTTP/1.1, where a node took no compressed message.

**Fix.** It hands a gzipped message to the same guarded reader as under HTTP/2. Routing such calls to an HTTP/2 backend would have
brought doors-1 back for them.

**Cost.** None known.

**Test.** `Http1CallTest.aGzippedMessageIsUnpacked`.
