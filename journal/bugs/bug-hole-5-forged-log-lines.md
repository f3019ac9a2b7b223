# hole-5: a caller with no token forges log lines

**Found by** the independent test of the public port, run by a model.

**How it showed.** A bad `grpc-timeout` header put the caller's text, with a terminal's escape, on a line of its own, among 56
lines of stack. 4,000 such calls pushed the node's own lines out of both log files.

**Cause.** The formatter printed messages and stacks raw, and nothing limited what the libraries log.

**Fix.** `LogLines` escapes control characters in every event. An event of gRPC or Netty has no stack and 300 characters at most.
Each of their loggers, and those of HTTP requests, gets three lines a minute.

**Cost.** A stack is one long line. A flood can hide another line of the same library class for a minute.

**Test.** `LogLinesTest`.
