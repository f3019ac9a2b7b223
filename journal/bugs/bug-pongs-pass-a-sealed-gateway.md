# Pongs passed the failed writes of a sealed gateway

**Found** as case B of [573](../573-histories-after-quicker-failover.md). A gateway was paused with a write, and its log was sealed. As it woke, the subscriber's gateway was paused. The result looked fresh until the write was 738 ms old.

**Cause.** The subscriber trusted a pong that had passed the write. Such a pong can be given at two times.

| When | Can a system know better? |
|---|---|
| The leader hears the sealed gateway, whose beats name the failed write | Yes. The leader ignored the doubts of sealed gateways ([462](../462-pongs-wait-for-retries.md)), though one that hears the cuts late stays sealed for long, and beats all the while. |
| Nobody hears the sealed gateway | No. Up to that pong, all inputs are those of a gateway that died with no write, which must leave results fresh. After it, nothing reaches the subscriber. |

**Fix.** A sealed gateway's doubts now hold pongs back for as long as it is heard. They age from the arrival of the beat: without that, one pong in the test still passed the write by 11 ms. `DoubtsTest` fails without either part.

The second row is the standing assumption about nodes that nobody hears, which now says how long such a pong is trusted. By their times, the four spells of 573 are of that kind, so they can still occur. (That was wrong: they were two bugs, [in the client](bug-client-ignored-its-spare-stream.md) and [in the cluster](bug-no-leader-to-audit-a-debt.md).)

**Cost.** Writes that fail at a slow gateway now delay pongs until their retries have been checked.
