# strangers-2: on Node 26 the TypeScript client stays on a dead connection

**Found by** the independent test of the clients, run by a model.

**How it showed.** The client's connection to a balancer went silent, as when a NAT loses its state. New connections worked, but for 100 s none
of over 400 writes was applied, through HAProxy and through nginx. Node 20 was not affected.

**Cause.** The client gave an attempt up by aborting `fetch`, and relied on that to close the connection. Node 26's `fetch` takes HTTP/2 where it is
offered. An abort then resets only the stream, and every later request goes down the same connection.

**Fix.** Requests, and the question for a server's cluster, go through `node:http` and `node:https` (`http.ts`). They speak HTTP/1.1, where an abort
closes the connection. Idle connections close after 5 s. Giving `fetch` a dispatcher of its own would have needed undici as a dependency.

**Cost.** On Node 26 each open request takes a connection, as on Node 20. Redirects are no longer followed, which the stream never did. Settings
of `fetch`'s global dispatcher no longer apply; those of the global agents do.

**Test.** `connection.test.js` silences its connections to a real nginx. On an older Node it turns HTTP/2 on for `fetch`, so it fails without the fix on
Node 20 and on Node 26. The find's script, on Node 26, now has no failed write through either balancer, and the first is applied within 4 s.
