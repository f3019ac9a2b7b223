# A forwarder's record could not be saved as it was listed

**Found by** the independent test of clients and connectors, run by a model.

**How it showed.** A program for 0.6.0 read its place from `GET /v1/forwarders`, set the cursor and posted it back. The new nodes answered 400, for the unknown field `seen`. Spaces showed three undocumented fields too.

**Cause.** These replies print every field of a gRPC message. The fixes of loss-4 and loss-6 had added fields that only gRPC callers use.

**Fix.** `ResultWriter` leaves those out. The other new fields of such replies, `version` and `eventsLostThrough`, are meant for HTTP callers. It cost nothing.

**Test.** `RecordsTest`. Both cases failed without the fix.
