# The judges of lateness in the sequencer

## Raft's own judge

`Alarm` had a leader hand over when four of its last eight timers ran 15 ms late. The manager's `Health` asks the same of every node's timers, against the median, and also moves the lead.

With `Alarm`'s verdict switched off, `cluster/simulate drill 5 slow:leader` gave the same figures in three seeds. So it went (`cc04a46`), with its rests and its field on the wire.
The price: a leader whose pauses are too short for an election now hands over within 9 s in the test, where it took 0.4. Meanwhile acks take up to a pause longer, and nobody is stale.

The new test then failed: the leader never handed over. The agent's tick of 233 ms was meant to share no factor with any period of rationing. But each tick was set from the end of a pause,
so with pauses every 60 ms it always fell 1 to 7 ms before the next end. It is now random.

Two of those three seeds end 7 city-seconds stale, with either judge. The lead moves at once there, and then the slowest of the four remaining machines cannot carry its share.

## The cutter's judge

It stays, since it asks something else: does this gateway hold up the proof of freshness? It had one way to tell, that the gateway does not hear the cuts. A gateway that reaches only the leader hears
them all, but its batches are never durable, and everybody was stale until those timed out.

| Option | |
|---|---|
| Seal any log with a batch that is 200 ms old | A stall of all disks would seal all logs, and refuse writes everywhere. |
| Seal it if another gateway's later batch is durable | After such a stall, a ledger node reads one gateway's backlog before the next's. |
| Count the cuts that commit others' batches and none of its own | Chosen, with the same 200 ms. |

If no other gateway writes, nothing is sealed, and results are rightly stale. In `CutterTest` the proof lags by 200 to 450 ms.

## The count

Timing constants in `sequencer`, `consensus`, `Pace` and `Rhythm` fell from 27 to 22. The runtime gained three for sharing a thread, and the watchdog, the heap, the upgrade and the list of failed links have their own.
None of those judges another node.
