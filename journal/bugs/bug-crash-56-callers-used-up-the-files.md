# Callers used up the open files, and nodes exited

**Found by** the independent test of a newcomer's set-up, run by a model.

**How it showed.** With a hard limit of 4,096 files, as many connections made a node exit, and then the next one to which they went.

**Cause.** The limit of connections ignored that of files, and the listener accepted without any bound. The ledger's next `open` was fatal.

**Fix.** `CallerFiles` keeps 4,096 files for the node, but at least a quarter and at most half. It counts the rest: sockets, the second socket of a caller who is passed on, files of unread replies, and posts that go to another node's stream.
Each use stops at its own share, so the last files serve only to refuse newcomers with the limit's name. The oldest of those makes way for the next. If even that fails, the listener waits for a file.

**Rejected.** To cap only the connections leaves the refused ones, and the other three uses, without a bound. To stop accepting at the cap makes all results stale, since a write may wait in the kernel's queue.

**Cost.** With 4,096 files a gateway takes 1,679 connections. It takes the documented 10,000 from 16,384 files on. Uploads of maps are not counted, since each space has only a few.

**Test.** `CallerFilesTest` fails if the port ignores the limit.
