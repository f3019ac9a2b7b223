package io.starling.cluster.ledger;

import io.starling.api.v1.Member;
import io.starling.api.v1.StoredObject;
import io.starling.cluster.copies.Mail;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.ledger.catalog.Edition;
import io.starling.cluster.ledger.fences.Arrival;
import io.starling.cluster.ledger.fences.TableFences;
import io.starling.cluster.ledger.table.TableImage;
import io.starling.cluster.shards.Shards;
import io.starling.cluster.wire.FenceMessage;
import io.starling.cluster.wire.LedgerMessage;
import io.starling.cluster.wire.MembersAsk;
import io.starling.cluster.wire.MembersResult;
import io.starling.cluster.wire.ShardMembers;
import io.starling.cluster.wire.Visitor;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Answers who is inside a fence. A few members are read at once, and many from an image of their table, page by page. */
final class MemberReads {
    private static final int MOST_READ_AT_ONCE = 256;
    private static final int PAGE_MEMBERS = 4096;
    private static final int MOST_HOLDS = 1024;
    /** Each image holds a copy of all that changes while it lives. */
    private static final int MOST_IMAGES_PER_SHARD = 4;

    private static final long ABANDONED_NANOS = TimeUnit.SECONDS.toNanos(5);

    private final Env env;
    private final ShardCopies copies;
    private final Map<Long, Hold> holds = new LinkedHashMap<>();
    private final int[] images = new int[Shards.COUNT];

    private static final class Hold {
        final MembersAsk first;
        final Address from;
        /** Several threads may fill it at once, each for its own shards. */
        final @Nullable Part[] parts = new Part[Shards.COUNT];

        @Nullable
        MembersAsk unanswered;

        long askedNanos;

        Hold(MembersAsk first, Address from) {
            this.first = first;
            this.from = from;
        }
    }

    /** One shard's members, by their place in the order of arrival. */
    private record Part(
            ShardMembers head,
            IntFunction<Visitor> members,
            @Nullable TableImage image) {
        static Part without(int shard, long snapshot, ShardMembers.State state) {
            var head = ShardMembers.newBuilder()
                    .setShard(shard)
                    .setSnapshot(snapshot)
                    .setState(state);
            return new Part(head.build(), List.<Visitor>of()::get, null);
        }
    }

    MemberReads(Env env, ShardCopies copies) {
        this.env = env;
        this.copies = copies;
    }

    void onAsk(Address from, MembersAsk ask) {
        if (holds.size() < MOST_HOLDS || holds.containsKey(ask.getToken())) {
            Hold hold = holds.computeIfAbsent(ask.getToken(), token -> new Hold(ask, from));
            hold.unanswered = ask;
            hold.askedNanos = env.nanos();
            flush();
        }
    }

    /** The copy's next step has this snapshot. Several threads may call it at once, each for its own shards. */
    void beforeStep(ShardCopy copy, long snapshot) {
        if (holds.isEmpty()) {
            return;
        }
        for (Hold hold : holds.values()) {
            long wanted = hold.first.getSnapshot();
            if (copy.snapshot <= wanted
                    && wanted < snapshot
                    && hold.parts[copy.shard] == null
                    && hold.first.getShardsList().contains(copy.shard)) {
                hold.parts[copy.shard] = read(copy, hold.first.getFence());
            }
        }
    }

    void flush() {
        if (!holds.isEmpty()) {
            holds.values().removeIf(hold -> answer(hold) && release(hold));
        }
    }

    void tick() {
        holds.values().removeIf(hold -> env.nanos() - hold.askedNanos > ABANDONED_NANOS && release(hold));
    }

    private Part read(ShardCopy copy, String name) {
        TableFences fences = copy.table.fences;
        Edition fence = fences.named(name);
        long snapshot = copy.snapshot;
        if (fence == null || !fences.isSettled(fence)) {
            return Part.without(
                    copy.shard, snapshot, fence == null ? ShardMembers.State.NO_FENCE : ShardMembers.State.UNSETTLED);
        }
        ShardMembers head = ShardMembers.newBuilder()
                .setShard(copy.shard)
                .setSnapshot(snapshot)
                .setTotal(fences.countIn(fence))
                .build();
        if (head.getTotal() <= MOST_READ_AT_ONCE) {
            List<Visitor> members = fences.arrivals(fence).stream()
                    .map(arrival -> visitor(arrival, copy.table.stored(arrival.slot(), snapshot)))
                    .toList();
            return new Part(head, members::get, null);
        } else if (images[copy.shard] >= MOST_IMAGES_PER_SHARD) {
            return Part.without(copy.shard, snapshot, ShardMembers.State.MISSED);
        }
        images[copy.shard]++;
        TableImage image = copy.table.image();
        Supplier<List<Arrival>> arrivals = fences.arrivalsForLater(fence);
        IntFunction<Visitor> members = place -> {
            Arrival arrival = arrivals.get().get(place);
            return visitor(arrival, image.stored(arrival.slot(), snapshot).orElseThrow());
        };
        return new Part(head, members, image);
    }

    /** Answers the last ask if all its shards are read. Returns whether no further one is to be expected. */
    private boolean answer(Hold hold) {
        MembersAsk ask = hold.unanswered;
        if (ask == null) {
            return false;
        }
        List<Part> parts = new ArrayList<>();
        for (int shard : ask.getShardsList()) {
            ShardCopy copy = copies.get(shard);
            Part part = hold.parts[shard];
            if (part == null && copy != null && !copy.stranded && copy.snapshot <= ask.getSnapshot()) {
                return false;
            }
            parts.add(part != null ? part : Part.without(shard, 0, ShardMembers.State.MISSED));
        }
        hold.unanswered = null;
        boolean whole = true;
        var result = MembersResult.newBuilder().setToken(ask.getToken());
        // A large shard's first page sorts it, so an answer begins one such at most.
        int room = PAGE_MEMBERS;
        for (int i = 0; i < parts.size(); i++) {
            Part part = parts.get(i);
            int next = i < ask.getSkipsCount() ? ask.getSkips(i) : 0;
            ShardMembers.Builder page = part.head.toBuilder().setSkip(next);
            for (; next < page.getTotal() && room > 0; room--) {
                page.addMembers(part.members.apply(next++));
            }
            whole &= next >= page.getTotal();
            result.addShards(page);
        }
        Mail.send(
                env,
                hold.from,
                LedgerMessage.newBuilder().setFences(FenceMessage.newBuilder().setMembersResult(result)));
        return whole && ask.getShardsCount() == hold.first.getShardsCount();
    }

    private boolean release(Hold hold) {
        for (Part part : hold.parts) {
            if (part != null && part.image != null) {
                part.image.close();
                images[part.head.getShard()]--;
            }
        }
        return true;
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
