# wrong-6: retries put one object's writes out of order

**Found by** the independent tests of the clients, the connectors and the leads, each run by a model.

**How it showed.** While memory for tags was full, a claim applied after its release, and busy cars stayed free although
`ingest` had committed their records. Python and TypeScript did the same after a lost reply.

**Cause.** The clients put several writes to one object into one request, as if a request were refused whole. The ledger
refuses by row. Besides, once the Java client had given a write up it sent the next, which superseded the first for good.

**Fix.**
- In all three clients, a write shares a request only with earlier ones that it makes needless: all are reports, and it has
  tags or they have none (`Precedence`, `order.py`, `order.ts`). Any other waits for their outcomes.
- Python and TypeScript do not send a write behind one of the same call and object that has failed.
- `ClientOptions.stopAtFailure` ends all sending at the first failed write. `ingest`, `replay` and `restore` use it. It replaces
  the minute between two time limits of `ingest`, which a pause or a denied token could defeat.

Rejected: letting a plain report carry the tags of the one before it. If that one is superseded or invalid, its tags must not apply.

**Cost.** A round trip for each mark, removal, or plain report after a tagged one, of one object within one burst; but see
[writes-3](bug-new-writes-3-one-burst-stops-ingest.md). Hundreds of marks or removals for one object in one Java call can run past `retryFor` and be refused; with `stopAtFailure` that wait does not count.
The client's hash of an id has 39 bits in place of 41.

**Tests.** `OrderTest`, and `test_failures.py` and `failures.test.js` of the other two clients.
