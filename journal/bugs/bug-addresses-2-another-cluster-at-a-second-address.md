# addresses-2: the TypeScript and Python clients move to another cluster at a name's second address

**Found by** the independent test of the fix for strangers-3, run by a model.

**How it showed.** A client had one name with two addresses, and another open cluster came to run at the second. After one pause of the
first, all `applied` writes of the TypeScript client went to the other cluster, and its watch was fresh and empty. With a web server's 403
there, the watch ended for good. A test with mock servers then showed the same for writes in Python.

**Cause.** Connections go by address, but clusters and refusals were counted by the given name. With one name, the client named no cluster.

**Fix.** A client with a name asks each of its addresses for the cluster, and names that in every request. The name is of the cluster of
over half of its addresses, and has refused once all of them have. IPv4 or IPv6 does not count if no connection can be made over it.
Otherwise `localhost` could never follow a restore.

**Cost.** One `/readyz` to each address before the first request. If half of the addresses or more are silent, that waits for the patience.
A name whose addresses lead to two clusters at the start is not used. If half or more of its IPv4 addresses are down, a running client
does not follow a restore, and a proxy's refusal is retried instead of raised.

**Test.** `addresses.test.js` and `test_addresses.py`, with another cluster and with 403 at the second address.
