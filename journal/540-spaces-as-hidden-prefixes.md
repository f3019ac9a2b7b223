# Spaces as hidden prefixes

## The problem

Two teams on one cluster overwrote each other's driver `42`. A space must be part of the identity of every object, fence,
channel, forwarder, source and query. A thousand small spaces must be cheap, and one space must cost nothing.

## Options

Only the last was built, so the others have no numbers.

| | For | Against |
|---|---|---|
| Shards and regions for each space | The best isolation | Each cut would cost in proportion to the spaces |
| A number beside every id: column 10, and a field in the record, the feed and the index ([361](361-requests-batches-and-handles.md) to [363](363-feeds-and-results.md)) | The types show it | Every hash, comparison and map of ids or names must take it. One that forgets mixes two spaces without a word. |
| The number before the id, behind a byte that no valid input has | Shards, handles, debts, hashes, images and events tell spaces apart with no change. `default` has no prefix, so its bytes are as before. | Four more bytes for each id of another space. Whatever leaves the cluster must lose the prefix. |

## The design

- `SpacePrefix` has all the encodings. An id gets `0xFF` and three bytes, and UTF-8 has no `0xFF`. A name gets a control
  character and six digits. So no caller can spell a prefix, and an id keeps its whole 64 bytes.
- A number is never used again. A late write to a deleted space cannot reach a new one of the same name.
- Feeds carry the plain id, and the space as a hidden first tag. So results need no rewriting at the gateway.
  Once a region has such a tag, every filter needs its own, and a filter of `default` needs none.
- The list of spaces is in the ledger's catalog, and not in the Raft log. So every copy sees a delete at the same step.
  Each shard then sweeps 128 slots a step, and frees them a minute later, when no gateway has a handle for them.
- HTTP, WebSocket and gRPC get their ports only from `Scope`, and those ports are already confined to one space.
  `SpaceLeaksTest` fails for a path of `openapi.yaml` or a gRPC method that it does not try.
- Each space has its own watermark, so a source that stops makes only its own space stale.

## What is weak

A missed prefix fails closed, but it does fail: see the follow in [542](542-what-spaces-cost.md).
Event ordinals and the number of parts of a `forget` are the shard's, so they tell a space roughly how busy and how large the cluster is.
