# Waiting clients flooded the balancer

**Found by** the independent test of clients and connectors, run by a model, on real processes.

**How it showed.** After two nodes had paused for 2 s, ten Python clients opened 260 to 530 connections a second, and writes never recovered.

**Cause.** A client told its wait every 50 ms on nine ways, answered or not. Each unanswered word made the next open a connection. Each round of names opened one too.

**Fix.** A `Way` has one unanswered request. After a failure it connects anew, and rests from 50 ms up to a second. Words and names both use ways, which outlast a wait. A way is renewed after 40 answers, and not after 40 ticks, so slow answers mean fewer handshakes.
That rest replaces the pause for nodes that take no names. TypeScript has the same. Java's links never multiplied, but they too now wait for each answer, and a silent one is not renewed.

That alone did not end the outage. A trace showed the balancer's checks timing out under its handshakes. It then answered 503, at which clients dropped all their connections, and each new one cost it up to three more to the nodes.

| Each row adds to the last, on three cores | Writes over 2 s, 15 to 35 s after the pause | Connections a second |
|---|---|---|
| One unanswered request on each way | 1,772 of 1,791 | 169 |
| A balancer that answers for itself keeps its connections. After a failure, requests start slowly. | 857 of 1,827 | 52 |
| In place of that slow start, two handshakes at a time | 786 of 1,802 | 42 |
| Such a balancer gets two ways for 10 s, and names keep to their first way. | 0 of 1,982 | 0 |

Each is one run. In the last, writes were quick again within 10 s of the pause's start. A second run of it had 131 slow writes of 1,932 and 20 connections a second, so on three cores the margin is thin. Only Python ran. `http-reuse always` in place of the last row also recovered, after about 20 s, but it puts callers with different tokens on one connection.

A way that has been replaced stays open for the second in which its node keeps the word, and withdraws that (K44). A withdrawal that fails is repeated, which shortens K43. That was not measured, and a naming that comes late still makes the client's own results stale for 500 ms.

**Cost.** For 10 s after a balancer has had no node, two ways may both lead to a frozen one, and the word then lapses for up to a second. A way speaks once in a round trip if that is over 50 ms. A node that returns may hear of a wait up to a second later on each way. A client keeps up to twelve idle connections, or two for each address, for some seconds after a wait.

**Tests.** "Words that get no answer are not repeated", in all three clients, `test_a_way_that_fails_rests_ever_longer`, `test_reconnects.py` and `reconnects.test.js`.
