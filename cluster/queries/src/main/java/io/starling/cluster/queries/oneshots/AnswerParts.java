package io.starling.cluster.queries.oneshots;

import com.google.common.base.Suppliers;
import com.google.protobuf.ByteString;
import io.starling.api.ChangeReader;
import io.starling.api.PackedMember;
import io.starling.api.v1.Answer;
import io.starling.cluster.changes.ProtoBuffer;
import io.starling.cluster.changes.Unpacker;
import io.starling.cluster.port.Answers;
import io.starling.cluster.queries.plans.Extent;
import io.starling.cluster.queries.plans.Plan;
import io.starling.cluster.queries.plans.Search;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.function.Supplier;

/**
 * Splices a one-shot query's answer from its changes, part by part. They are read newest first,
 * so a member's fate is known by the time that it enters.
 */
final class AnswerParts implements Answers {
    private static final int SPARE_BYTES = 1 << 10;

    /** To find a query's extent reads its members or its ids. */
    private static final int STEPS_PER_WEIGHT = 50;

    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    record Piece(byte[] change, long snapshot) {}

    /** A member as it last was, and as it entered. */
    private record Found(PackedMember newest, PackedMember named) implements Comparable<Found> {
        @Override
        public int compareTo(Found other) {
            if (newest.meters != other.newest.meters) {
                return Double.compare(newest.meters, other.newest.meters);
            }
            PackedMember rival = other.named;
            return Arrays.compareUnsigned(
                    named.bytes(),
                    named.idAt + 1,
                    named.idAt + named.idBytes,
                    rival.bytes(),
                    rival.idAt + 1,
                    rival.idAt + rival.idBytes);
        }
    }

    /** Those that have not been read, oldest first. */
    private final List<Piece> changes;

    private final ChangeReader reader = new ChangeReader();
    private final IntArrayList leaving = new IntArrayList(0);
    private final IntOpenHashSet leftLater = new IntOpenHashSet(0);
    private final Int2ObjectOpenHashMap<PackedMember> movedLater = new Int2ObjectOpenHashMap<>(0);
    /** Members that have been read. Those before {@link #given} are in earlier parts. */
    private final List<Found> found = new ArrayList<>();

    private final boolean ranked;
    private final ByteString head;
    private int given;
    private final long heldBytes;

    /** The first change is a reset. Only the verdict is made here, and all else by the thread that reads it. */
    static Answers of(List<Piece> changes, Plan plan, Search search, long snapshot, Verdicts verdicts) {
        Answer verdict = verdicts.of(
                snapshot,
                () -> Extent.of(plan, search.isNearest() ? reach(changes, plan, search) : 0),
                (long) STEPS_PER_WEIGHT * search.weight());
        // A large search must not stay for as long as its answer is unread.
        boolean ranked = search.isNearest();
        boolean counts = search.counts();
        return new Unread(
                bytesOf(changes), Suppliers.memoize(() -> new AnswerParts(changes, ranked, counts, verdict))::get);
    }

    private record Unread(long heldBytes, Supplier<AnswerParts> parts) implements Answers {
        @Override
        public boolean hasNext() {
            return parts.get().hasNext();
        }

        @Override
        public ByteString next() {
            return parts.get().next();
        }
    }

    private static long bytesOf(List<Piece> changes) {
        long bytes = 0;
        for (Piece piece : changes) {
            bytes += piece.change.length;
        }
        return bytes;
    }

    private static float reach(List<Piece> changes, Plan plan, Search search) {
        var all = new AnswerParts(new ArrayList<>(changes), true, search.counts(), Answer.getDefaultInstance());
        all.findMore();
        int members = all.found.size();
        return Extent.reach(plan, members, members == 0 ? 0 : (float) all.found.get(members - 1).newest.meters);
    }

    private AnswerParts(List<Piece> changes, boolean ranked, boolean counts, Answer verdict) {
        this.changes = changes;
        this.ranked = ranked;
        Answer.Builder answer = verdict.toBuilder();
        if (counts) {
            read(changes.get(0));
            answer.setCount(reader.count());
        }
        head = answer.build().toByteString();
        heldBytes = bytesOf(changes);
    }

    @Override
    public long heldBytes() {
        return heldBytes;
    }

    @Override
    public boolean hasNext() {
        return given < found.size() || !changes.isEmpty();
    }

    @Override
    public ByteString next() {
        if (!hasNext()) {
            throw new NoSuchElementException();
        }
        if (given == found.size()) {
            findMore();
        }
        ProtoBuffer part = new ProtoBuffer((int) Math.min(PART_BYTES, head.size() + 3 * heldBytes / 2));
        part.append(head);
        while (given < found.size() && part.size() < PART_BYTES - SPARE_BYTES) {
            Found member = found.get(given++);
            Unpacker.writeMember(Answer.MEMBERS_FIELD_NUMBER, member.newest, member.named, part);
        }
        return part.view();
    }

    /** Reads an area until it has some members, and a nearest query whole. */
    private void findMore() {
        found.clear();
        given = 0;
        while (!changes.isEmpty() && (ranked || found.isEmpty())) {
            read(changes.remove(changes.size() - 1));
        }
        if (ranked) {
            Collections.sort(found);
        }
    }

    /** What is noted here bears only on earlier changes. The key of a replaced member may enter in this one. */
    private void read(Piece piece) {
        reader.open(piece.change, 0, piece.change.length, piece.snapshot);
        while (reader.next()) {
            switch (reader.step()) {
                case RESET -> {}
                case LEFT -> leaving.add(reader.key());
                case MOVED -> movedLater.putIfAbsent(reader.key(), member());
                case ENTERED -> {
                    if (!leftLater.contains(reader.key())) {
                        PackedMember entered = member();
                        found.add(new Found(movedLater.getOrDefault(reader.key(), entered), entered));
                    }
                }
            }
        }
        leftLater.addAll(leaving);
        leaving.clear();
    }

    private PackedMember member() {
        var member = new PackedMember();
        member.update(reader.member());
        return member;
    }
}
