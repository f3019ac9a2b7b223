# crash-52: asking for the fences at a crowded place ended the nodes

**Found by** the independent test of guards and limits, run by a model.

**How it showed.** 900 callers asked for the 60,000 fences at one place, and hung up. All spaces' writes failed, and the nodes exited as stuck.

**Cause.** The ledger answered all waiting asks in one turn, and ranked every fence for each page. The gateway sent each ask to all copies once it was late, and never looked whether its caller had gone.

**Fix.** A page is [`Sidework`](../1130-work-whose-size-a-caller-chooses.md), and `FencesAt` can stop within one. A gateway has 64 reads of a space at the ledger, drops those whose callers have gone, and refuses those that have waited for 3 s. It asks another copy only if the first is silent.
A page counts against the callers' memory while it is written, and is small while its link is full. The limit of 1,000 open reads is now each space's own.

**Cost.** A read takes one more turn at the ledger. Over a link of 50 ms, one space can make about 1,300 reads a second at one gateway.

**Test.** `ManyReadersTest`. Without the fix one turn sent 400,000 fences, and 900 callers who had gone cost 4,158,000.
