# A majority that could not form

## Problem
`CommandsIT` failed on starved machines. Even starvation did not repeat that: it passed on one core beside 2, 7 and 16 busy
loops, and with all its processes frozen together for up to 4 s. It failed in 2 of 7 runs in which each process was frozen
on its own, both times because the cluster gave no status for a minute.

## Cause
One node of three falls silent and is removed. It returns while a second is silent. The two that run elect a leader, but the
members are now the leader and the silent one. The leader hears one of two, so it proposes nothing, not even the admission
of the node that would give it a majority. If the second node is dead, that lasts for good.

## Choice
Nodes that are heard and wait to be admitted count on both sides of the majority, as they will after the next entry. A leader
that is cut off with a few members gains nothing by it unless the waiting nodes on its side outnumber what it lacks. Raft's own majority is
needed as before, and a shard's primary must still hold the cut.

## Wrong guess
The export's five attempts and the client's timeouts were suspected first. Neither was reached.
