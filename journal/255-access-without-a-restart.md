# Tokens, origins and a node that has settled

These were decided by reasoning.

**Tokens.** The node reads the file once a second while it has callers, and compares the content. A watch on the file would miss the
swap of links by which Kubernetes updates a secret, and a signal needs access to each process. A file that is under a second old must show the
same twice, since half a file would revoke good tokens. A stream lasts for days, so a revoked token must end it: each connection
remembers the tokens that it has shown, and is reset when one loses a role. That also ends other calls on a proxy's shared
connection, which then connect again. Ending calls one by one would need a register of all of them.

**Origins.** They are a flag, and not lines of the tokens file, since a developer's open node has none. There is no wildcard: on
an open node it would let any page read and write.

**Settling.** Only the leader knows whether a copy or a vote is up to date, so `/settledz` asks for the status until that says so of this
very process. A status may be two seconds old and speak of the process before it. After that it no longer asks. Otherwise a node that takes
over a lost node's copy would leave its balancer just when it is needed. It waits only for its own copies: to wait for whole shards would keep a restarted
node of three out of service while another is down.

## Each new feature through each interface

`benchmarks/Interfaces.java`: three nodes on eight cores of a very busy machine, 200,000 objects, the median of 5 calls in one run.
Small requests mostly wait for cuts.

| Feature | HTTP, ms | gRPC, ms |
|---|---|---|
| 1 updates | 19.1 | 16.0 |
| 1 claims with a holder | 16.4 | 14.8 |
| 1 renewals | 15.2 | 17.6 |
| 10000 updates | 36.5 | 36.9 |
| 10000 claims with a holder | 68.3 | 57.5 |
| 10000 renewals | 66.9 | 45.5 |
| 1 ids | 12.0 | 15.5 |
| first result of a watch of 1 ids | 22.3 | 24.3 |
| 1000 ids | 23.7 | 28.3 |
| first result of a watch of 1000 ids | 19.5 | 32.5 |
| count within 200 m | 11.6 | 19.2 |
| first count within 200 m | 21.3 | 14.9 |
| count within 50000 m | 27.4 | 29.4 |
| first count within 50000 m | 42.9 | 32.5 |
| first result of 1 watch | 13.5 | 12.2 |
| first results of 10000 watches | 152.4 | 103.2 |
| first result of a watch of all 200000 | 460.4 | 311.5 |
