# callers-4: through HAProxy, many large watches end their stream again and again

**Found by** the independent test of the clients and connectors, run by a model.

**How it showed.** A Java client with 6,000 polygons of 16 KB never had more than about 700 of them fresh through the HAProxy
recipe, and its other query was mostly stale. It reported no error. Through nginx all were fresh within 6 s.

**Cause.** The recipe brought gRPC as HTTP/1.1. The node read on while a worker parsed a message, and ended the call once 16 MiB
waited. The client then sent everything again.

**Fix.** Such a call stops reading its socket while a whole message waits. The find's script now has all 6,000 fresh within 4 s.

**Cost.** None seen. A live `Write` is still read on, since its wait in the socket would make results stale. It pauses only at
a million unanswered writes or 8 MiB of unread replies, and is ended 16 MiB later.

**Test.** `Http1CallTest`.
