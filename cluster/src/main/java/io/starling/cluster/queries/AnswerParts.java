package io.starling.cluster.queries;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.starling.api.Members;
import io.starling.api.v1.Answer;
import io.starling.api.v1.Change;
import io.starling.api.v1.Member;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;

/**
 * Decodes a one-shot query's answer on its caller's thread, some thousand members at a time. Each region's changes are
 * read newest first, so a member's fate is known by the time that it enters, and no result is ever held decoded.
 */
final class AnswerParts implements Iterator<Answer> {
    private static final int MEMBERS_PER_PART = 4096;

    /** For each region that has any left, its changes, newest first. */
    private final ArrayDeque<ArrayDeque<ByteString>> regions = new ArrayDeque<>();

    private final IntOpenHashSet leftLater = new IntOpenHashSet(0);
    private final Int2ObjectOpenHashMap<Member> movedLater = new Int2ObjectOpenHashMap<>(0);
    private final int k;
    private final long snapshot;
    private final boolean stale;

    /** Every part has a piece up to the snapshot. {@code k} is 0 for a circle or an area. */
    AnswerParts(List<OneShot.Part> parts, int k, long snapshot, boolean stale) {
        this.k = k;
        this.snapshot = snapshot;
        this.stale = stale;
        for (OneShot.Part part : parts) {
            ArrayDeque<ByteString> changes = new ArrayDeque<>(part.pieces().size());
            for (OneShot.Piece piece : part.pieces()) {
                if (piece.snapshot() <= snapshot) {
                    changes.addFirst(piece.change());
                }
            }
            regions.add(changes);
        }
    }

    @Override
    public boolean hasNext() {
        return !regions.isEmpty();
    }

    @Override
    public Answer next() {
        if (!hasNext()) {
            throw new NoSuchElementException();
        }
        List<Member> members = new ArrayList<>();
        while (hasNext() && (k > 0 || members.size() < MEMBERS_PER_PART)) {
            collect(parse(regions.getFirst().removeFirst()), members);
            if (regions.getFirst().isEmpty()) {
                regions.removeFirst();
                leftLater.clear();
                movedLater.clear();
            }
        }
        if (k > 0) {
            members.sort(Members.RANK);
        }
        return Answer.newBuilder()
                .setSnapshot(snapshot)
                .setStale(stale)
                .addAllMembers(k > 0 && members.size() > k ? members.subList(0, k) : members)
                .build();
    }

    private void collect(Change change, List<Member> members) {
        for (Member entered : change.getEnteredList()) {
            if (!leftLater.contains(entered.getKey())) {
                Member moved = movedLater.get(entered.getKey());
                members.add(
                        moved == null
                                ? entered
                                : moved.toBuilder()
                                        .setIdBytes(entered.getIdBytes())
                                        .build());
            }
        }
        change.getMovedList().forEach(moved -> movedLater.putIfAbsent(moved.getKey(), moved));
        leftLater.addAll(change.getLeftList());
    }

    private static Change parse(ByteString change) {
        try {
            return Change.parseFrom(change);
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("A region sent a broken change", e);
        }
    }
}
