package io.starling.cluster.ledger;

import io.starling.api.v1.Member;
import io.starling.api.v1.StoredObject;
import io.starling.cluster.env.NodeRoom;
import io.starling.cluster.ledger.catalog.Edition;
import io.starling.cluster.ledger.fences.Arrival;
import io.starling.cluster.ledger.fences.TableFences;
import io.starling.cluster.ledger.table.TableImage;
import io.starling.cluster.wire.ShardMembers;
import io.starling.cluster.wire.Visitor;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sets one shard's members of fences aside before a step changes them. However many reads there are, it copies only a few, and
 * leaves the others in one image of the table for each step. Only the thread that has the shard may use it.
 */
final class ShardMemberLists {
    /** What making a {@link Visitor} and sending it takes, beside its bytes. */
    static final int NANOS_PER_MEMBER = 1_000;

    static final int NANOS_PER_BYTE = 5;

    private static final int NANOS_PER_LIST = 500;
    private static final int NANOS_PER_IMAGE = 100_000;

    /** For the copies of all lists together, which is about 256 usual members. */
    private static final int MOST_COPIED_BYTES = 96 << 10;

    // What a member takes on the heap: as a copy beside its encoded size, and as a place in an image.
    private static final int COPY_BYTES = 320;
    private static final int PLACE_BYTES = 48;

    /** Each image holds a copy of all that changes while it lives. The last is kept for meetings, or new reads would starve old ones. */
    private static final int MOST_IMAGES = 4;

    private final NodeRoom room;
    private final int shard;

    /** The lists that are in use, and were made before the copy's next step. */
    private final Map<String, MemberList> newest = new HashMap<>();

    private @Nullable SharedImage newestImage;
    private int images;
    private long copiedBytes;
    private long workNanos;

    private static final class SharedImage {
        final TableImage image;
        int users;

        SharedImage(TableImage image) {
            this.image = image;
        }
    }

    /** A fence's members by their place in the order of arrival. Each who was given it must release it once. */
    final class MemberList {
        final ShardMembers head;
        final IntFunction<Visitor> members;
        private final @Nullable SharedImage shared;
        private final long bytes;
        private int users;

        private MemberList(ShardMembers head, IntFunction<Visitor> members, @Nullable SharedImage shared, long bytes) {
            this.head = head;
            this.members = members;
            this.shared = shared;
            this.bytes = bytes;
            room.charge(bytes);
        }

        void release() {
            if (--users > 0) {
                return;
            }
            room.charge(-bytes);
            if (shared == null) {
                copiedBytes -= bytes;
            } else if (--shared.users == 0) {
                shared.image.close();
                images--;
            }
        }
    }

    ShardMemberLists(NodeRoom room, int shard) {
        this.room = room;
        this.shard = shard;
    }

    /** Comes before a step, for each read that is due. */
    MemberList take(ShardCopy copy, String fence, boolean isMeeting) {
        MemberList list =
                newest.computeIfAbsent(fence, name -> make(copy, name, isMeeting ? MOST_IMAGES : MOST_IMAGES - 1));
        list.users++;
        return list;
    }

    /** Comes after those. Returns the nanoseconds that they should have taken. */
    long endStep() {
        long nanos = workNanos;
        newest.clear();
        newestImage = null;
        workNanos = 0;
        return nanos;
    }

    private MemberList make(ShardCopy copy, String name, int mostImages) {
        workNanos += NANOS_PER_LIST;
        TableFences fences = copy.table.fences;
        Edition fence = fences.named(name);
        var head = ShardMembers.newBuilder().setShard(shard).setSnapshot(copy.snapshot);
        if (fence == null || !fences.isSettled(fence)) {
            return empty(head.setState(fence == null ? ShardMembers.State.NO_FENCE : ShardMembers.State.UNSETTLED));
        }
        head.setTotal(fences.countIn(fence));
        MemberList copied = copied(copy, fence, head.build());
        return copied != null ? copied : inImage(copy, fence, head, mostImages);
    }

    private MemberList empty(ShardMembers.Builder head) {
        return new MemberList(head.clearTotal().build(), List.<Visitor>of()::get, null, 0);
    }

    /** Returns null if they are too many or too large. Once a step has an image, nothing more is tried. */
    private @Nullable MemberList copied(ShardCopy copy, Edition fence, ShardMembers head) {
        long spareBytes = newestImage != null || workNanos > NANOS_PER_IMAGE * 10 ? 0 : MOST_COPIED_BYTES - copiedBytes;
        long bytes = (long) COPY_BYTES * head.getTotal();
        if (bytes > spareBytes) {
            return null;
        }
        List<Visitor> members = new ArrayList<>();
        for (Arrival arrival : copy.table.fences.arrivals(fence)) {
            Visitor member = visitor(arrival, copy.table.stored(arrival.slot(), copy.snapshot));
            members.add(member);
            bytes += member.getSerializedSize();
            workNanos += NANOS_PER_MEMBER + (long) NANOS_PER_BYTE * member.getSerializedSize();
            if (bytes > spareBytes) {
                return null;
            }
        }
        copiedBytes += bytes;
        return new MemberList(head, members::get, null, bytes);
    }

    private MemberList inImage(ShardCopy copy, Edition fence, ShardMembers.Builder head, int mostImages) {
        long bytes = (long) PLACE_BYTES * head.getTotal();
        if ((newestImage == null && images >= mostImages) || (bytes > MOST_COPIED_BYTES && !room.fits(bytes))) {
            return empty(head.setState(ShardMembers.State.MISSED));
        } else if (newestImage == null) {
            newestImage = new SharedImage(copy.table.image());
            images++;
            workNanos += NANOS_PER_IMAGE;
        }
        newestImage.users++;
        TableImage image = newestImage.image;
        long snapshot = copy.snapshot;
        Supplier<List<Arrival>> arrivals = copy.table.fences.arrivalsForLater(fence);
        IntFunction<Visitor> members = place -> {
            Arrival arrival = arrivals.get().get(place);
            return visitor(arrival, image.stored(arrival.slot(), snapshot).orElseThrow());
        };
        return new MemberList(head.build(), members, newestImage, bytes);
    }

    private static Visitor visitor(Arrival arrival, StoredObject object) {
        var member = Member.newBuilder()
                .setId(object.getId())
                .setEpoch(object.getEpoch())
                .setSeq(object.getSeq())
                .setLonE7(object.getLonE7())
                .setLatE7(object.getLatE7())
                .setReported(object.hasFixTime() ? object.getFixTime() * 1000 : object.getReported())
                .addAllTags(object.getTagsList())
                .addAllMarks(object.getMarksList());
        return Visitor.newBuilder()
                .setMember(member)
                .setEntered(arrival.enteredMillis())
                .setSnapshot(arrival.snapshot())
                .setOrdinal(arrival.ordinal())
                .build();
    }
}
