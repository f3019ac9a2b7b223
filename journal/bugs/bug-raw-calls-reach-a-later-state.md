# A repeated DELETE destroyed the next space, and a late put revived a fence

**Found by** the independent reading of 0.7.0's known losses, run by a model, which ran the deletion.

**Cause.** A call without `seen` counted as sent when it arrived. That is a guess, and it is harmful once the name means something else: another space, or a fence whose deletion has been forgotten for lack of room.

**Fix.** From level 7 such a call needs `seen` or a stamp, and a stamp now stands for `seen` in calls about spaces.

- The gateway refuses a put or delete without either, if it would change a space with `made_again`. The ledger already checks that the gateway's list was current, so no row changed. A request id is not enough, since all copies may be late.
- Each put of a fence carries when it was sent, and the catalog compares that with the newest deletion that it has forgotten early. Deletions that lapse after their 30 days do not count, or every old cluster would refuse `curl`.

**What stays allowed.** A raw put may make a space again, which harms no data. Raw lines of writes and fences go to the space that has the name when they arrive.
To refuse the fences' was drafted and dropped: ordinary scripts put fences into a space that they have just made again, and the reports beside them would pass anyway. That is the assumption that a delayed write has a stamp.

**Tests.** `ReusedSpaceNameTest`, `DeletedFencesTest.onceDeletionsAreForgottenAPutMustSayWhenItWasSent` and `RemadeSpaceTest`. The three clients and the commands of 0.7.0 were tried against real nodes in both states.
