# guards-1: a node that stands by did not notice that its large packets were lost

**Found by** the independent try of the fixes to the port, run by a model. It was left of [wrong-7](bug-wrong-7-standby-refuses.md).

**How it showed.** 32 of 32 requests got no reply, while the node was ready and 299 of 303 progress lines were fresh.

**Cause.** The link was judged only by its tiny questions.

**Fix.** A link's first question and its answer fill a packet, and so does one every 400 ms while it has callers. If that is lost, the
link is silent, so the node hangs up and is unready. On real nodes the first two requests were hung up on, and the other 30 refused.

The first attempt padded to 9,216 bytes, to cover jumbo frames. Behind a congested link the node then found no gateway and refused by
itself under fresh results, so wrong-7's script showed its bug again. Probably each few packets waited their own turn in the queue.
The padding is now the machine's MTU, and that script passes.

**Cost.** About 4 KB a second each way on a link with callers. Such a node now refuses small writes too, which would have passed.
A fault that stops one passed connection and no other is not noticed: its caller must time out.

**Tests.** `BalancerTest.aNodeWhoseLargePacketsAreLostHangsUpOnTheWriterAndIsUnready` and `GatewayLinkTest`.
