# addresses-1: the TypeScript and Python clients stick to a bad address of a name

**Found by** the independent test of the fix for strangers-3, run by a model.

**How it showed.** One name had the addresses of two balancers, and the second answered 502, 503 or 404. Every attempt of the TypeScript
client went there, so a write ended `unknown` after 10 s. A test with mock servers then showed the same in Python.

**Cause.** A connection went back to the pool after any whole reply. Only a new connection goes to the name's next address.

**Fix.** When a client leaves a server that has a name, it closes the connection that brought the reply.

**Cost.** Such a retry needs a new connection, with its TLS handshake, also after a busy node's 429 or 503.

**Test.** `addresses.test.js` and `test_addresses.py`, with 502 and 404 at the second address.
