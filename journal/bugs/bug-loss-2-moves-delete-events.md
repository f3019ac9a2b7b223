# Reboots, growth and scaling down deleted fence events

**Found by** the independent test of fences, run by a model.

**How it showed.** With 400 MB of events and a narrow link, three of four nodes rebooted in turn. Every disk was intact and `status` became clean, but events were gone, and a reader without a cursor skipped them silently.

**Cause.** `Replicas` dropped a silent node's copy once the successors' tables were up to date. `EventRepair` then called a gap that all remaining keepers shared no lack. `OpenLedger` deleted whatever its view did not list. Nothing told a lost event from an expired one.

**Fix.** `Soundness` is the one judge of what a copy can stand in for, and a silent keeper stays listed until its successors have its events. `Handovers` deletes a former copy only on the receipts of two keepers, which first fetch from it what they lack. A copy that was found wrong waits for one receipt. The store keeps its floor on disk, and peers pass it on, so only expired events are given up without a silent node's word. Lost events show in `status`. Their readers get 410 with a cursor that passes over just the missing ones.

Treating every leading gap as expired was rejected, since that is exactly how the loss hid.

**Cost.** A dead node stays listed until all events are fetched. Former copies hold disk and heap a little longer, and beside keepers of 0.6.0, which send no receipts, until two are upgraded. Folders of 0.6.0 have no floor, so it is inferred for a full store. Events that 0.6.0 trimmed for size from a store that is no longer full count as lost until they are old enough.

**Tests.** `LastCopiesTest`. `DeletionCheck` compares what all synced files give before and after each deletion of a checkpoint, segment or file of events. It runs there and in every seed of the simulation. On the earlier logic it failed with "c deletes events-00-..., and with it shard 0's last copy of events".
