# ports-3: at a node that stands by, a write behind its sender's own query made all results stale

**Found by** the independent try of the fixes to the port, run by a model. [The fix of doors-2](bug-new-doors-2-narrow-link-blamed-on-sender.md) caused it.

**How it showed.** With no fault, one caller pipelined a large query and a write twice a second. 51 of a bystander's 483 progress lines were fresh.

**Cause.** The gateway blamed the link for every backlog of a passed connection whose caller was not seen to stall.

**Fix.** A backlog in the gateway's own socket that was passed over while the connection had no live writer is its sender's doing, as
at a gateway. That ends once a reply to writes has to wait. Writes that were late before they reached that socket still count.

**Cost.** If a narrow link is why a query's answer takes long, the write behind it is refused and makes nothing stale, as behind any other traffic.

**Test.** The first write of `PassedBacklogTest.whatWaitedAtTheOtherNodeBehindUnreadRepliesIsItsSendersOwnDoing`. It had required the blame on the link.
