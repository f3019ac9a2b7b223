# K52: an object's writes waited behind one that memory refused

**Found by** a model's reading of the clients.

**How it showed.** On three full nodes, a car's new tags were refused. Its next report, renewal and release then took 6.6 s in Java, and about 10 s in Python and TypeScript.

**Cause.** A write held its object through all its retries, though a lack of memory does not pass by itself.

**Fix.** A live mark, or a live report with tags or fields, ends as `refused` once it has found no room twice and a later write waits. The three now take under 0.2 s. [1340](../1340-no-write-overtakes-a-mark.md) has the options.

**Cost.** Such a write is retried for one second, not ten, if its object has another. A write that comes within that second waits for the rest of it, and can make nearby results stale for as long.

**Tests.** `WaitingWritesTest.andIsSentMeanwhile`, which was expected to fail, `GivingWayTest`, and their twins in `test_failures.py` and `failures.test.js`.

## Marks that pile up

The independent test of this fix, run by a model, sent two refused marks a second to one car. Each took its own second to give way, so in Python and TypeScript that car's reports took 41 and 57 s, and ever longer.
There a write now needs only one refusal once an earlier one in its queue has given way. The same run then had 1.0 and 1.4 s. `test_those_behind_it_need_only_one_so_that_none_pile_up` and its twin show it.

**What is left,** for lack of time. Java lacks that rule, and its reports took up to 9.8 s, which its time for retries bounds. Behind a proxy each such mark is `unknown` and is waited out for about 7 s, so the queue can still grow in Python and TypeScript. `test_nor_do_they_behind_a_proxy` is expected to fail.
