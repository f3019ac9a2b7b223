# wrong-27: in Python, a release overtakes a cancelled claim

**Found by** the independent test of clients, run by a model.

**How it showed.** A claim under `asyncio.timeout(0.1)` met 100 ms of lost packets. The release that followed was `applied`, and then the claim applied for 600 s.

**Cause.** A cancellation ended the attempt and freed its object, while its bytes were still on their way.

**Fix.** `Delivery.abandon` stops only what has not left. The object is held until the outcome, or without one until the attempt's deadline. In Java and TypeScript, nothing cancels a write.

**Cost.** The next write to that object can wait a second, or longer after retries.

**Tests.** The last two cases of `test_backlog.py`, which fail without the fix. A case of `test_failures.py` had demanded the overtaking, and now lets the cancelled attempt end first.
