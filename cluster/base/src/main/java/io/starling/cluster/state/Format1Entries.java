package io.starling.cluster.state;

import io.starling.cluster.shards.Shards;
import io.starling.cluster.wire.Format1Cut;
import io.starling.cluster.wire.Format1End;
import io.starling.cluster.wire.Format1Shard;
import io.starling.cluster.wire.ShardRecord;
import io.starling.cluster.wire.StateEntry;

/** Follows the entries of releases up to 0.3.0, to find where the logs of their shards end. */
final class Format1Entries {
    private Format1Entries() {}

    static Format1End after(Format1End before, StateEntry entry) {
        Format1End.Builder end = before.toBuilder().setStep(entry.getNumber()).setSnapshot(entry.getSnapshot());
        while (end.getShardsCount() < Shards.COUNT) {
            end.addShardsBuilder();
        }
        for (ShardRecord shard : entry.getReconfiguration().getShardsList()) {
            end.getShardsBuilder(shard.getNumber())
                    .setCut(shard.getCut())
                    .setLengthEpoch(shard.getLengthEpoch())
                    .setEpoch(shard.getShard().getFormat1Epoch());
        }
        for (int i = 0; i < entry.getAdvancesCount(); i += 3) {
            Format1Shard.Builder shard = end.getShardsBuilder((int) entry.getAdvances(i));
            advance(shard, entry.getAdvances(i + 1), entry.getAdvances(i + 2), entry.getSnapshot());
        }
        return end.build();
    }

    private static void advance(Format1Shard.Builder shard, long lengthGrowth, long floorGrowth, long snapshot) {
        Format1Cut old = shard.getCut();
        Format1Cut.Builder cut = Format1Cut.newBuilder()
                .setLength(old.getLength() + lengthGrowth)
                .setFloor(old.getFloor() + floorGrowth);
        for (int step = 0; step < old.getStepLengthsCount(); step++) {
            if (old.getStepLengths(step) > cut.getFloor()) {
                cut.addStepSnapshots(old.getStepSnapshots(step)).addStepLengths(old.getStepLengths(step));
            }
        }
        if (lengthGrowth > 0) {
            cut.addStepSnapshots(snapshot).addStepLengths(cut.getLength());
            shard.setLengthEpoch(shard.getEpoch());
        }
        shard.setCut(cut);
    }
}
