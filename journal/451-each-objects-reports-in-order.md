# Each object's reports in order

## The problem

Versions make the final state right in any order. But a superseded report makes no fence event, so a report that is overtaken now costs an event. Reading the code showed three ways to that.

## Calls that overlap in Python and TypeScript

| Option | Result |
|---|---|
| A call waits for the whole calls that hold its objects, and inherits their failures | Tried, and not kept. A thousand calls take a thousand round trips, and one failure passes from call to call for as long as they overlap. |
| A queue for each object. What has waited goes in one request. | Kept. In the tests, a thousand calls take two requests and the first one's retries. A claim waits only for its own object, also during a load. |

Tests that overlapped writes to one id in order to open many connections now use many ids.

## The batches of an HTTP body

A body is cut into batches, and each failed by itself. So a later report could apply while an earlier one was refused.

| Option | Result |
|---|---|
| One report for each object in a request | Not built. One vehicle's backlog would take a round trip for each report. |
| Refuse only the later writes to the failed objects | Not built. A refusal does not read its writes, so that it stays cheap, and the set of ids would have no bound. |
| Refuse the rest of the body, as is done with the pieces of a request ([391](391-flow-control-of-writes.md)) | Kept (`Turn`). It costs larger retries. A chunked body without a stamp may never end, and so goes on. |

The Java client and `ingest` needed no change. One batch holds an object through all its retries and gateways, a request's pieces fail from some piece on, and a job sends nothing after a write that it gave up.
This was checked by reading and by `OrderTest`, and not on real processes under faults.

## What the ledger refuses

The ledger refuses single reports for memory, and a shard's part of a batch for a stale handle. Later reports of that request may be in the log by then, and the ledger does not know of requests.

| Option | Result |
|---|---|
| The gateway holds a piece while an earlier one with the same id is unanswered | Not built. A body of a small fleet's tracks would move at one batch for each round trip, about 100,000 reports a second, and either hold up other senders or be overtaken by its own stream. |
| A table remembers what it has refused until that gateway has heard | Not built. That is more state for images and digests, and the gateway still has to refuse the rest. |
| A report names the version of the one before it, and is refused until its object has reached that | Kept (`Succession`). Nothing waits, and the table keeps nothing. A request in which no id repeats costs one insertion into a reused set for each row, and no byte. |
