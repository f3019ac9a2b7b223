# Late copies of releases, posts and drains

A caller gives up on a request, sends it again elsewhere, and goes on. The first copy arrives later and undoes what came
since. With a link that lost packets for a second, a release dropped its holder's next claim, and a second ride won the driver.

## Releases

A holder's drop needs a key. The gateway checks that, so logged rows keep their meaning. A key that 0.3.0 stored names no
operation, so a mark that meets one may be a retry or not. It gets `unknown`, which is true either way.

## Posts to a stream, and drains

With `Starling-Request-Id` these were safe already. Without it, a late copy has the same bytes as a caller who wants the
same again. Only the last option was built.

| Option | Verdict |
|---|---|
| Demand the id | Exact, but it breaks every documented plain caller. |
| Refuse a line that the stream has had before | It breaks watch, unwatch, watch, and likewise drain, undo, drain. |
| Refuse every request on a closed connection | Callers such as `nc` close their side and then read the reply. |
| Refuse a repeated line, or a drain, on a closed connection | A sender that has given up has closed. |

The end of a connection can come a round trip after its data, so such a request waits 50 ms first. Pings and new lines do
not wait. A node that forwards a post looks at its own caller when the stream's node objects.

A proxy that repeats a request and keeps the first connection open is not caught, nor a close that comes over 50 ms after
the request. Those need the id, which the shipped recipes set.
