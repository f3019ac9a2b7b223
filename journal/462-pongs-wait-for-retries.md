# Pongs wait for the retries of failed writes

A failed live write makes results stale after 400 ms, and until then pings were answered. A subscriber whose gateway fell silent just before that
trusted its last pong, so a result that lacked the write looked fresh for up to 900 ms. It was found by reading, beside [410](410-pongs-wait-for-sources.md).

| Option | Verdict |
|---|---|
| Hold back the gateway's covered time | Not built. The cutter would seal that gateway for trailing. |
| Hold pongs until the leader's audit | Not built. The audit starts at 400 ms, so with a ping every 100 ms each retried write would make results stale. |
| Hand debts to the leader at once | Not built. Young debts would fill the window that due ones need. |
| The node asks the copies early, and its beat names the age of its oldest *doubt* | Chosen. The audit stays as it is. |

The cut carries the largest age, and pongs wait that much longer, for 500 ms at most. In the simulation (`DoubtsTest`) no pong passes one unretried write,
alone or among 5,000. With a retry after 260 ms, the newest pong is never older than 380 ms.

It costs questions to the copies for each failed write, where a few writes used to be asked about once. A retry that applies after about 350 ms can now show as a
stale moment to a subscriber that pings every 100 ms. A sealed gateway's doubts do not count, since nobody can tell it from a dead one until it is heard again.
