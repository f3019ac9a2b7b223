# A write's time counts from the node that stands by

## The problem

Entry 122 bounded the time at a passing node and did not count it. The bound saw only that node's own pauses. With its link
cut, bytes lay in the kernel and applied 7.4 s later behind results called fresh, new callers waited through eight
connect timeouts, and a passed stream went silent. Even without a fault the promise was 800 ms.

A subscriber is fresh for 500 ms from a ping that was answered. So a write that reached the passing node before such a ping
must either be covered by that pong or never apply. A mark cannot repair that afterwards, since it travels with the results.

## Options

| | Why not |
|---|---|
| Each passing node sends beats, as a gateway does | Exact, but the silent loss of any of 1,000 nodes would hold every pong until it is sealed. |
| Every gateway always leaves time for passing nodes | No write is ever refused for a cold start. But the time comes off the 500 ms in which a lost host must be replaced, also in clusters whose clients never use such a node. And a node can tell a pause from a quiet spell only by polling, which at 20 a second and 40 µs a wake-up is 2.4 cores for 1,000 nodes of three loops (calculated). |
| Stamps on the gateway's clock, and an allowance only while a node has callers | Chosen. |

The passing node asks its gateway for the time every 50 ms. An answer gives a lower bound on that clock, less a thousandth for
drift, so no clocks need agree. The gateway's intake stays 150 ms behind while such a link is open: 50 for the poll and
100 for the way. A write with an older stamp than the intake has vouched for is refused. The same link finds a gateway that is
gone, and ends the passed streams before they are 500 ms old.

The price is at a cold start. The allowance cannot be made for the past, so the first write over plain HTTP to a node that has
had no caller for a minute is refused once. TLS and gRPC callers wait for a handshake, which the node holds back until the link is up.

## Results

Ten processes on one busy machine, with and without TLS.

| | Result |
|---|---|
| The passing node paused for 50, 250 and 1,000 ms with a write in its socket | Applied, refused, refused |
| All other nodes frozen: its stream ends after | 0.44 to 0.46 s |
| Then a new write is refused after | 0.77 to 0.80 s |
| 300,000 live writes in one body; 200 connections of one write | All applied |

## What failed

- A write right after a health check was refused. A new connection counts from the accepting loop's last poll, which was
  older than the allowance. The loops now poll as soon as the link is up.
- By reasoning, stamps alone would refuse the tail of any large body: the gateway's socket runs empty while the rest still waits at the
  passing node. So a live sender's stamp holds the intake's time while its bytes keep coming.

## Streams that outlive the duty

A node that became a gateway served new connections itself, and had none of the streams that it had passed on. To go on passing
all HTTP would have kept the load from it. A stream's id now starts with a hash of its node's address, and any node takes a post
there. The hash is looked up among the members, so an id cannot make a node call anything else.
