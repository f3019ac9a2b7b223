# The balancer recipes broke streamed writes, and HAProxy's left a silent node too seldom

**Found by** the independent test of the connectors, run by a model.

| How it showed | Cause | Fix |
|---|---|---|
| nginx held a chunked write back until its end. | It buffers requests. | A write without a length goes on unbuffered. |
| HAProxy cut a chunked write at a pause of 2 s. | Its one timeout also runs between replies. | A backend of their own, whose check ends them. |
| HAProxy repeated no request over 16 KB, or with a late body. | It repeats only what is whole in one buffer. | It waits for the body, in a buffer of 1 MB. |
| HAProxy kept a WebSocket on a frozen node. | A tunnel's timeout counts the caller's pings as life. | A backend whose check ends them on silence, but not on 503. |

**What failed.** With the first fix alone, a chunked write of 300,000 lines hung in nginx. Once a reply has begun, nginx
no longer waits for room to send. Its recipe now sets `Starling-Half-Duplex`, and the node then begins the reply at a lull.

**Cost and what is left.** A chunked write is not repeated any more, and nginx notices its node's silence only after 300 s:
no proxy can both pass a body on as it comes and keep it for another node. A stream through nginx can still stick in a
burst of megabytes that follows a lull. HAProxy repeats nothing over 1 MB, takes up to 2 MB for a stalled connection, and
checks each node three times as often.

No setting of nginx mends the sticking. Its source (`ngx_http_upstream_send_request_handler`) ignores room to send once it has
passed a reply's head on. Only its gRPC module is exempt, which needs HTTP/2, and a node takes JSON only as HTTP/1.1.

**Test.** `.ci/extra.d/balancers`. It expects nginx to fail on a burst after the reply has begun, and HAProxy on the large repeat.
