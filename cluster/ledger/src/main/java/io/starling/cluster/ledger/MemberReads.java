package io.starling.cluster.ledger;

import io.starling.cluster.copies.Mail;
import io.starling.cluster.cuts.Snapshots;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Sidework;
import io.starling.cluster.shards.Masks;
import io.starling.cluster.shards.Shards;
import io.starling.cluster.wire.FenceMessage;
import io.starling.cluster.wire.LedgerMessage;
import io.starling.cluster.wire.MembersAsk;
import io.starling.cluster.wire.MembersResult;
import io.starling.cluster.wire.ShardMembers;
import io.starling.cluster.wire.Visitor;
import io.starling.model.SpacePrefix;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Answers who is inside a fence. A step only sets the members aside, and they are sent page by page as {@link Sidework}. */
final class MemberReads {
    private static final int PAGE_MEMBERS = 4096;
    private static final int MOST_HOLDS = 1024;
    private static final long ABANDONED_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** A list is put in order when its first member is wanted. */
    private static final int NANOS_PER_SORTED = 200;

    /** One read of one gateway, whatever its attempt. Those differ in the lower half of their tokens. */
    private record Reader(Address from, int read) {}

    private final Env env;
    private final ShardCopies copies;
    private final Sidework sidework;
    private final Map<Reader, Hold> holds = new LinkedHashMap<>();
    private final ShardMemberLists[] lists = new ShardMemberLists[Shards.COUNT];

    private static final class Hold {
        final Reader reader;
        final MembersAsk first;
        final long shards;

        /** Several threads may fill it at once, each for its own shards. */
        final ShardMemberLists.@Nullable MemberList[] parts = new ShardMemberLists.MemberList[Shards.COUNT];

        @Nullable
        MembersAsk unanswered;

        /** The only one that is still wanted. */
        @Nullable
        Page page;

        long askedNanos;

        Hold(Reader reader, MembersAsk first) {
            this.reader = reader;
            this.first = first;
            shards = first.getShardsList().stream().mapToLong(Masks::of).reduce(0, Masks::or);
        }
    }

    MemberReads(Env env, ShardCopies copies, Sidework sidework) {
        this.env = env;
        this.copies = copies;
        this.sidework = sidework;
        Arrays.setAll(lists, shard -> new ShardMemberLists(env.room(), shard));
    }

    /** A new attempt ends the one before, and so does an ask for no shards. */
    void onAsk(Address from, MembersAsk ask) {
        var reader = new Reader(from, (int) (ask.getToken() >>> Integer.SIZE));
        Hold hold = holds.get(reader);
        if (hold != null && (hold.first.getToken() != ask.getToken() || ask.getShardsCount() == 0)) {
            end(hold);
        }
        if (ask.getShardsCount() > 0 && (holds.size() < MOST_HOLDS || holds.containsKey(reader))) {
            hold = holds.computeIfAbsent(reader, unused -> new Hold(reader, ask));
            hold.unanswered = ask;
            hold.askedNanos = env.nanos();
            answerIfRead(hold);
        }
    }

    /**
     * The copy's next step has this snapshot. Several threads may call it at once, each for its own shards. Returns the
     * nanoseconds that it should have taken.
     */
    long beforeStep(ShardCopy copy, long snapshot) {
        if (holds.isEmpty()) {
            return 0;
        }
        boolean isMeeting = Snapshots.meetingFrom(copy.snapshot) < snapshot;
        for (Hold hold : holds.values()) {
            long wanted = hold.first.getSnapshot();
            if (copy.snapshot <= wanted
                    && wanted < snapshot
                    && hold.parts[copy.shard] == null
                    && (hold.shards & Masks.of(copy.shard)) != 0) {
                hold.parts[copy.shard] = lists[copy.shard].take(copy, hold.first.getFence(), isMeeting);
            }
        }
        return lists[copy.shard].endStep();
    }

    void flush() {
        holds.values().forEach(this::answerIfRead);
    }

    void tick() {
        holds.values().stream()
                .filter(hold -> env.nanos() - hold.askedNanos > ABANDONED_NANOS)
                .toList()
                .forEach(this::end);
    }

    /** Begins to answer the last ask if all its shards are read. */
    private void answerIfRead(Hold hold) {
        MembersAsk ask = hold.unanswered;
        if (ask == null) {
            return;
        }
        for (int shard : ask.getShardsList()) {
            ShardCopy copy = copies.get(shard);
            if (hold.parts[shard] == null && copy != null && !copy.stranded && copy.snapshot <= ask.getSnapshot()) {
                return;
            }
        }
        hold.unanswered = null;
        hold.page = new Page(hold, ask);
        sidework.add(SpacePrefix.spaceOf(ask.getFence()), hold.page);
    }

    private void end(Hold hold) {
        holds.remove(hold.reader);
        hold.page = null;
        Arrays.stream(hold.parts).filter(Objects::nonNull).forEach(ShardMemberLists.MemberList::release);
        Arrays.fill(hold.parts, null);
    }

    private final class Page implements Sidework.Job {
        private final Hold hold;
        private final MembersAsk ask;
        private final MembersResult.Builder result = MembersResult.newBuilder();
        private ShardMembers.@Nullable Builder begun;
        private int members;
        private int bytes;
        private boolean whole = true;

        Page(Hold hold, MembersAsk ask) {
            this.hold = hold;
            this.ask = ask;
        }

        @Override
        public boolean isOver() {
            return !equals(hold.page);
        }

        @Override
        public long work(long mostNanos) {
            int mostBytes = Mail.pageBytes(env, hold.reader.from, Mail.ENOUGH_BYTES);
            long nanos = 0;
            while (result.getShardsCount() < ask.getShardsCount()) {
                if (nanos >= mostNanos) {
                    return nanos;
                }
                nanos += addMember(members < PAGE_MEMBERS && bytes < mostBytes);
            }
            Mail.send(
                    env,
                    hold.reader.from,
                    LedgerMessage.newBuilder()
                            .setFences(FenceMessage.newBuilder().setMembersResult(result.setToken(ask.getToken()))));
            hold.page = null;
            if (whole) {
                end(hold);
            }
            return nanos;
        }

        /** Adds the present shard's next member, or goes on to the next shard. */
        private long addMember(boolean hasRoom) {
            int index = result.getShardsCount();
            ShardMemberLists.MemberList part = hold.parts[ask.getShards(index)];
            if (part == null) {
                result.addShardsBuilder().setShard(ask.getShards(index)).setState(ShardMembers.State.MISSED);
                return 0;
            } else if (begun == null) {
                begun = part.head.toBuilder().setSkip(index < ask.getSkipsCount() ? ask.getSkips(index) : 0);
            }
            int next = begun.getSkip() + begun.getMembersCount();
            if (!hasRoom || next >= begun.getTotal()) {
                whole &= next >= begun.getTotal();
                result.addShards(begun);
                begun = null;
                return 0;
            }
            Visitor member = part.members.apply(next);
            begun.addMembers(member);
            members++;
            bytes += member.getSerializedSize();
            return ShardMemberLists.NANOS_PER_MEMBER
                    + (long) ShardMemberLists.NANOS_PER_BYTE * member.getSerializedSize()
                    + (next == 0 ? (long) NANOS_PER_SORTED * begun.getTotal() : 0);
        }
    }
}
