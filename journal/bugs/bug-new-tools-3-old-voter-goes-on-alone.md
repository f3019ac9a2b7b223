# A folder from a time of two voters started a second history

Found by a tester of the operator's tools, run by a model.

**How it showed.** A cluster of A and B grew to four, and B was drained and emptied. After a power cut, A came back on a folder from the time of two, beside an empty B and before the others.
It served old data, and after one more restart its history replaced the real one.

**Cause.** [One of two voters goes on alone](bug-hang-5-two-voters.md) once its partner's seat is gone. That is right only if its own log is the newest.

**Fix.** It does so only if this process has seen the group commit. A restarted one waits for other nodes, or for its operator's word that the folder is the newest, which holds for one start.
A note of the newest roster would have needed no operator, but is rolled back with a whole machine.

**Cost.** A cluster of two that loses one disk while the other node restarts needs that step by hand. Its inputs are the same as in the bug.

**Tests.** Two in `SecondHistoryTest`. In `SafetyTest` an operator now vouches for the disks that are not bad.
