# A name stands for its addresses

## The problem

An independent check of 0.5.0, made by a model, froze one node behind a name. All three clients could stay on it.

| Client | Cause | Seen |
|---|---|---|
| Java | It rotated the DNS answer by one more place after each failure. A DNS server that rotates too cancelled that out. | `starling get --timeout 20` failed while the second address served. |
| Python, TypeScript | Only new connections took turns. A retry took the next pooled one, and those to one node lie side by side. | 14 writes of 16 Python clients ended as `unknown` after 15 s. One TypeScript client stalled for 7 s. |

With the addresses listed one by one, neither fault showed. So the code that judges listed addresses was right, and the second
mechanism, for names, was the trouble.

## Options

| Option | Verdict |
|---|---|
| Sort the DNS answer before rotating it | Not built. It mends rotation, but not answers that are subsets, and one address would still speak for the name's cluster. |
| Close the pool after a timeout | Kept as a part. Alone it leaves the choice of address to the HTTP library. |
| Resolve names in the client, and treat each address as if it had been listed | Chosen |

Requests and TLS still use the name. A name that fails to resolve keeps its addresses. Java looks a name up whenever it probes
one of its addresses, and forgets an address that is neither listed nor answering. Python and TypeScript look names up at each
failover. They also close all connections to an address when they leave it, because a TCP balancer hides several nodes behind
one address in just the way that a name did.

## Results

Each is one run, with the nodes and the clients on three cores. Withheld CPU time was not recorded, so take the times as rough.

| Trial | Result |
|---|---|
| `get` under rotating DNS, first node frozen | Answers in 2.4 s, with the JVM's start |
| 16 Python clients with 60 idle connections each | 0 of 1,323 writes failed, and the slowest took 1.1 s |
| Each of three nodes frozen in turn, under rotating DNS | The slowest write took 0.3 s in Java, and 1.1 s in Python and TypeScript |

## What it costs

- `localhost` now has an IPv6 address that is usually closed, which the libraries used to skip unseen. Its failure would have hidden
  the real cause at the other address, and made refused writes `unknown`. So a closed port is the least telling of causes, and a
  connection that was never made counts as no attempt.
- Under a JVM proxy the name stays whole, since only the proxy may be able to resolve it.
- A node that listens on both IPv4 and IPv6 gets two sets of Java connections.
