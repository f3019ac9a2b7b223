# users-3: through HAProxy, one unread gRPC stream stopped its channel's other calls

**Found by** the independent test of the clients, run by a model.

**How it showed.** One `Watch` with megabytes unread left another on the same channel silent for 45 s, and three of nine `Write` calls ran into their deadline.

It is the same bug as [doors-1](bug-new-doors-1-slow-call-blocks-others.md), which has the cause, the fix, its cost and the test.
