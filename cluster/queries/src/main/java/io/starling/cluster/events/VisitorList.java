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

/** A fence's members as the shards have sent them. They stay encoded until their part is asked for. */
final class VisitorList implements FencePort.Visitors {
    private static final int OVERHEAD_BYTES = 80;
    private static final int PART_BYTES = 512 << 10;

    private final List<Entry> entries = new ArrayList<>();
    private final FenceMembers.Builder head = FenceMembers.newBuilder();
    private long heldBytes;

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

    VisitorList at(long snapshot, boolean stale) {
        head.setSnapshot(snapshot).setStale(stale);
        return this;
    }

    @Override
    public long heldBytes() {
        return heldBytes;
    }

    @Override
    public Iterator<FenceMembers> parts() {
        entries.sort(Comparator.comparing(Entry::arrival));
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
                FenceMembers.Builder part = head.clone();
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
