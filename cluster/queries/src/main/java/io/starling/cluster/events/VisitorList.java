package io.starling.cluster.events;

import com.google.protobuf.ByteString;
import io.starling.api.v1.FenceMember;
import io.starling.api.v1.FenceMembers;
import io.starling.api.v1.Member;
import io.starling.cluster.port.Encodings;
import io.starling.cluster.port.FencePort;
import io.starling.cluster.shards.Ordinals;
import io.starling.cluster.wire.Visitor;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;

/** A fence's members as the shards have sent them. They stay encoded until their part is asked for, by any number of threads. */
final class VisitorList implements FencePort.Visitors {
    private static final int OVERHEAD_BYTES = 80;
    private static final int PART_BYTES = 32 << 10;

    /** A parsed member takes so many times its encoded size. */
    private static final int PARSED_TIMES = 8;

    private final List<Entry> entries = new ArrayList<>();
    private final FenceMembers.Builder head = FenceMembers.newBuilder();
    private long heldBytes;
    private boolean sorted;

    private record Entry(Position arrival, long entered, ByteString member) {}

    /** Returns how many more bytes it holds. */
    long add(int shard, List<Visitor> visitors) {
        long before = heldBytes;
        for (Visitor visitor : visitors) {
            int ordinal = visitor.getOrdinal();
            var arrival =
                    new Position(visitor.getSnapshot(), Ordinals.firstShard(ordinal, shard), Ordinals.place(ordinal));
            entries.add(
                    new Entry(arrival, visitor.getEntered(), visitor.getMember().toByteString()));
            heldBytes += OVERHEAD_BYTES + visitor.getSerializedSize();
        }
        return heldBytes - before;
    }

    VisitorList at(long snapshot, boolean stale, int missingMillis) {
        head.setSnapshot(snapshot).setStale(stale).setMissingMs(stale ? 0 : missingMillis);
        return this;
    }

    @Override
    public long heldBytes() {
        return heldBytes;
    }

    @Override
    public long partBytes() {
        return PARSED_TIMES * Math.min(heldBytes / 2, PART_BYTES);
    }

    @Override
    public synchronized Iterator<FenceMembers> parts() {
        if (!sorted) {
            sorted = true;
            entries.sort(Comparator.comparing(Entry::arrival));
        }
        FenceMembers common = head.build();
        Iterator<Entry> rest = entries.iterator();
        return new Iterator<>() {
            private boolean begun;

            @Override
            public boolean hasNext() {
                return !begun || rest.hasNext();
            }

            @Override
            public FenceMembers next() {
                begun = true;
                FenceMembers.Builder part = common.toBuilder();
                for (int bytes = 0; rest.hasNext() && bytes < PART_BYTES; ) {
                    Entry entry = rest.next();
                    bytes += entry.member.size();
                    part.addMembers(FenceMember.newBuilder()
                            .setEntered(entry.entered)
                            .setMember(Encodings.parse(Member.parser(), entry.member)));
                }
                return part.build();
            }
        };
    }
}
