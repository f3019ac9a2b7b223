# A restarted gateway knew no spaces

**Found** by simulation seed 7030126 on bf46d1d0, in which a space never served again. In 6631096 on 2dd2885e it struck all three gateways, after a power cut. No release has this bug.

**Cause.** A gateway asks the ledger for the spaces twice a second, and says which version it has. The answer leaves out what it knows.
A ledger node was paused with such a question waiting, and answered once the gateway had restarted. The new process saw a higher version with an empty list, and took that for the list.
From then on it denied that any space but `default` existed, until some space was changed or it restarted again. By reading, a backup of all spaces goes by the same list. The ledger lost nothing.

**Fix.** The question names its process, the answer repeats that, and any other process ignores it. `SpaceLimitsTest` has the case, which failed before.
To check only whether the answer has a list would not do, since its counts of ids leave out what is known as well.

**Cost.** Nine bytes in each question and answer.
