package io.starling.cluster.queries.limits;

import io.starling.cluster.env.NodeRoom;
import io.starling.cluster.memory.QueryRoom;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;

/** One actor's door to a room that is the whole gateway's. When that is overdrawn, only the actor that holds most pays. */
public final class SharedRoom extends QueryRoom {
    static final class Family {
        private final QueryRoom whole;
        private final List<SharedRoom> members = new CopyOnWriteArrayList<>();

        Family(NodeRoom node, long limitBytes) {
            whole = new QueryRoom(node, limitBytes);
        }

        SharedRoom join() {
            var member = new SharedRoom(this);
            members.add(member);
            return member;
        }
    }

    private final Family family;
    private final AtomicLong ownBytes = new AtomicLong();

    private SharedRoom(Family family) {
        super(family.whole);
        this.family = family;
    }

    @Override
    public void charge(long bytes) {
        ownBytes.addAndGet(bytes);
        super.charge(bytes);
    }

    @Override
    public boolean isOverdrawn() {
        return super.isOverdrawn() && family.members.stream().allMatch(other -> other.ownBytes() <= ownBytes());
    }

    /** What this actor holds. Any thread may ask. */
    public long ownBytes() {
        return ownBytes.get();
    }
}
