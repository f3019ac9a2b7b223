# A slow node takes itself out

## The problem

A result is fresh only if it lacks no live write that reached any node's machine 500 ms ago. So a node that is heard 400 ms late keeps everything stale, even without callers ([990](990-a-starved-gateway.md)).

## The options

| Option | Verdict |
|---|---|
| The leader stops waiting for it | A write could fail there unseen, which breaks the promise. |
| The node refuses all writes, and keeps its port | The same, since a refused write counts. |
| The node exits | Without a supervisor it stays away, and its copies and vote are still of use. |
| It closes its port, and so is a dead node to all callers | Chosen. |

## Who decides

A node cannot tell whether it is slow or all are, and if all closed their ports nobody would serve. So the leader decides (`Withdrawals`), from what it measures already. It keeps the verdict in the member's record, so that a new leader has it, and repeats it in each poll.

| Rule | Why |
|---|---|
| The node makes cuts stale, and is slow: it trails, lags, or has a round trip of 200 ms over four times the usual | Writes that fail at a quick node are their sender's doing. |
| For 1 s, or for 3 s if it only lags | To be unlisted may be enough for one that lags. |
| At most a quarter of the gateways are out or make results stale, and there is no overload | Otherwise results would stay stale, and the rest would have more callers. |
| It stays out while it is slow, and for at least 4 s, or four times as long after each relapse | A node without callers looks better than it is. |
| It opens 8 s after its last poll | `status` and `recover` need the port. |

## Why it is safe

The port closes as in a clean stop, so every byte that has reached it gets an answer or a ticket. Only when no connection and no open ticket is left do its words say `last`, as those of a node that stands by do.
Its failed writes go on counting until they are found or lapse. Bytes that may belong to any space are not kept that way by the leader, so the word is not `last` while there are any. The leader seals its log.

Its words stop saying `last` before it listens again, and it waits until the leader has echoed one of them, or for 4 s.
At first it opened at once, on the wrong guess that it is then always quick or has no leader. An independent test, run by a model, paused the only other gateway, which lifted the order. Results then lacked writes for as long as the slow link took, 0.8 s.
A lost poll or a leader of 0.8.0 would have done the same, so the wait is at the node. A silent gateway also lifts no order any more. `WithdrawalTest.andAlreadyAsItOpensThoughItIsStillSlow` shows it.

A node of 0.8.0 ignores the order. A leader of 0.8.0 gives none, so the node opens. No level is needed.

## What it gave

| Case | Stale before | Stale now |
|---|---|---|
| `drill 5 slow:gateway --cores 8`, 10 s | 8.8 s, by 990 | 3.1 s |
| Three processes, 550 ms on all that one sends | For as long as that lasted | Fresh after 3.0 and 2.8 s |
