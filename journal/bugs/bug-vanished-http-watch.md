# The queries of a vanished `POST /v1/watch` counted for minutes

**Found by** the independent test of the clients, run by a model. It was left over from [hang-25](bug-hang-25-watches-and-readers-that-stop.md).

**How it showed.** After a reader's link broke, its queries still counted against its space's limit.

**Cause.** Plain HTTP has no ping, and the kernel takes a quiet stream's lines for a quarter of an hour without an acknowledgement.

**Fix.** Such a socket gets a `TCP_USER_TIMEOUT` of 45 s, also at a node that stands by. The JDK lacks that option, so `AckTimeout` sets it through Netty's native code. TCP's keep-alive does nothing while data waits.

**Cost.** One more flag for the JVM, and it acts only on Linux. A reader whose window stays shut for 45 s is cut off too.

**Test.** `AckTimeoutTest` shows only that the kernel takes the option, since dropping packets needs root. On real nodes with dropped packets, the queries went after 47 s, and a quiet reader beside it stayed.
