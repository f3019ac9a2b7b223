# admin-1: `restore` never finishes over a narrow link

**Found by** the independent test of the operator's tools, run by a model.

**How it showed.** At 2 Mbit/s, each restore of 100,000 cars failed after about 35 s, although the cluster answered all the while.

**Cause.** A job hands the client 50,000 writes at once, and each one's 30 s ran while it waited for its turn on the link.

**Fix.** With `stopAtFailure`, the time of a write that waits to be sent, or whose request was lost, counts from the last reply that
settled any write. One that a gateway refuses keeps its clock, so a shard that is down ends the job as before. `replay` and `ingest` share this code.

**Cost.** A job gives up on an unanswered write only after 30 s without any progress.

**Tests.** `OrderTest.aJobsWritesDoNotRunOutOfTimeWhileOthersFillTheLink` and `aJobRepeatsALostRequestIfOthersWereAnsweredMeanwhile`.
