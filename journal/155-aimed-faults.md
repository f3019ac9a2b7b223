# Faults aimed at changes

## The problem

100,000 seeds missed that a change of voters could commit two logs. It takes two partitions: one as the leader logs the step away from four or six
voters, and one just as its successor is elected. Random times hit neither.

## What was built

An *ambush* provokes a change, and strikes inside the send of the first message that shows it. It strikes up to four times, and after a leader it mostly
waits for the next one. Only `Wire` knows the messages. One kind of moment needs no such knowledge: a sort of message that its sender has not sent for a second.

## Does it find the fault?

All runs are of the protocols of 0.3.0.

| Seeds | Found |
|---|---|
| Mixed seeds, a third of whose bouts are ambushes | 0 of 10,000 |
| `VOTERS`: five or seven nodes, and every bout an ambush that starts there | 2 of 3,000, the first at seed 28. That took 8 minutes on three busy cores. |
| The same with the two strikes fixed, as a trial | 3 of 600 |

One of the two broke Durable, and in the other a ledger node found that it had applied entries which were never committed.

So aim is needed but not enough. Even after the right strikes there are two logs only if the successor had heard that the even roster was committed. In the whole
system the next step nearly always rides on that same message. A sweep can therefore be given one aim, and a release should sweep each.

## Wrong guesses

- That the oracle was too blunt. A check on the wire, that one entry never makes two snapshots, fired in exactly the three seeds that the oracle caught. It was taken out.
- That the new leader needs one voter with it. It also needs a majority of all members before it cuts, so the partition now gives it a bare majority, drawn at random.
- The first roster that a run saw counted as a change. That used up the moments that an ambush lets pass, and it struck too early.

## What else the new seeds found

- In 0.3.0, 6 of about 21,000 mixed seeds never became whole. Nodes that shared machines joined during a partition, and some shards kept four copies with two on one machine.
- In the ledger without primaries, a lapsed claim came back after a power cut. Replay moved a copy past steps without rows, and did not expire its marks.
