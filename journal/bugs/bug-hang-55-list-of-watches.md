# hang-55: the list of watches stalled the gateway for all spaces

**Found by** the independent test of guards and limits, run by a model.

**How it showed.** Eight callers listed 500 watches with 10,000 excluded ids each. Another space got 5 fresh answers in 15 s, where it should get 120, and the node took itself for cut off.

**Cause.** Each list parsed every definition whole on the thread for queries, only to abridge it. It also looked at all the space's watches in one turn.

**Fix.** A definition of over 10 KiB gets its short form on the caller's thread, when the watch is made. The list is [`Sidework`](../1130-work-whose-size-a-caller-chooses.md), and all who wait for one space's list share it. The other space now gets 129 answers beside the lists, all fresh.

The same mistake was in one-shot queries with `of`, whose later tries prepared all the batch's areas on that thread. Tries of over 16 KiB now run on a thread of their own.

**Cost.** A long watch takes a few KiB more, which are charged. A list of very many watches takes at least twice as long, and a gateway that needs over a second is named as not having answered.

**Test.** `LongDefinitionsTest`. Without the fix, eight lists of 40 watches allocated 204 MB.
