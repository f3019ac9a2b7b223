package io.starling.cluster.queries;

import com.google.protobuf.ByteString;
import io.starling.cluster.parts.PartialEntries;
import io.starling.cluster.wire.Envelope;
import java.util.function.IntPredicate;

/** Rewrites a host's frames, as from a region that is too busy ever to have a whole result. */
final class PutOffs {
    private static final int KIND_OFFSET = 6;

    private PutOffs() {}

    /** @param members says which parts are put off, by their count */
    static Envelope in(Envelope message, IntPredicate members) {
        if (!message.getRegion().hasFrame()) {
            return message;
        }
        Envelope.Builder changed = message.toBuilder();
        for (var batch : changed.getRegionBuilder().getFrameBuilder().getBatchesBuilderList()) {
            byte[] bytes = batch.getEntries().toByteArray();
            var entry = new PartialEntries.Reader();
            for (int at = 0; at < bytes.length; at += entry.size()) {
                if (entry.at(bytes, at).kind() == PartialEntries.Kind.WHOLE && members.test(entry.count())) {
                    bytes[at + KIND_OFFSET]++;
                }
            }
            batch.setEntries(ByteString.copyFrom(bytes));
        }
        return changed.build();
    }
}
