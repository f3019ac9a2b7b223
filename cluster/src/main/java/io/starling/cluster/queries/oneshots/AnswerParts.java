package io.starling.cluster.queries.oneshots;

import com.google.protobuf.ByteString;
import io.starling.api.Bytes;
import io.starling.api.ChangeReader;
import io.starling.api.v1.Answer;
import io.starling.cluster.changes.ProtoBuffer;
import io.starling.cluster.port.Answers;
import io.starling.cluster.queries.plans.Search;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.NoSuchElementException;

/**
 * Splices a one-shot query's answer from its changes, part by part. They are read newest first,
 * so a member's fate is known by the time that it enters, and no member is ever decoded.
 */
final class AnswerParts implements Answers {
    private static final int PART_BYTES = 256 << 10;

    /** A member's newest fields, with its id field among them or else apart. */
    private record Found(Bytes fields, double meters, Bytes id, boolean idApart) implements Comparable<Found> {
        @Override
        public int compareTo(Found other) {
            if (meters != other.meters) {
                return Double.compare(meters, other.meters);
            }
            return Arrays.compareUnsigned(
                    id.array(),
                    id.from() + ChangeReader.ID_HEADER_BYTES,
                    id.to(),
                    other.id.array(),
                    other.id.from() + ChangeReader.ID_HEADER_BYTES,
                    other.id.to());
        }

        int size() {
            return fields.size() + (idApart ? id.size() : 0);
        }
    }

    /** Those that have not been read, oldest first. */
    private final List<byte[]> changes;

    private final ChangeReader reader = new ChangeReader();
    private final IntOpenHashSet leftLater = new IntOpenHashSet(0);
    private final Int2ObjectOpenHashMap<Found> movedLater = new Int2ObjectOpenHashMap<>(0);
    /** Members that have been read. Those before {@link #given} are in earlier parts. */
    private final List<Found> found = new ArrayList<>();

    private final boolean ranked;
    private final ByteString head;
    private int given;
    private final long heldBytes;

    /** The first change is a reset. */
    AnswerParts(List<byte[]> changes, Search search, long snapshot, boolean stale) {
        this.changes = changes;
        ranked = search.isNearest();
        var answer = Answer.newBuilder().setSnapshot(snapshot).setStale(stale);
        if (search.counts()) {
            read(changes.get(0));
            answer.setCount(reader.count());
        }
        head = answer.build().toByteString();
        heldBytes = changes.stream().mapToLong(change -> change.length).sum();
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
        int end = given;
        int bytes = head.size();
        while (end < found.size() && bytes < PART_BYTES) {
            bytes += ProtoBuffer.fieldBytes(found.get(end++).size());
        }
        ProtoBuffer part = new ProtoBuffer(bytes);
        part.append(head);
        for (; given < end; given++) {
            Found member = found.get(given);
            part.beginField(Answer.MEMBERS_FIELD_NUMBER, member.size());
            part.append(member.fields);
            if (member.idApart) {
                part.append(member.id);
            }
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

    /** A key occurs once at most in a change, so what is noted here bears only on earlier changes. */
    private void read(byte[] change) {
        reader.open(change, 0, change.length);
        while (reader.next()) {
            switch (reader.step()) {
                case RESET -> {}
                case LEFT -> leftLater.add(reader.key());
                case MOVED -> movedLater.putIfAbsent(reader.key(), member());
                case ENTERED -> {
                    if (!leftLater.contains(reader.key())) {
                        Found entered = member();
                        Found moved = movedLater.get(reader.key());
                        found.add(moved == null ? entered : new Found(moved.fields, moved.meters, entered.id, true));
                    }
                }
            }
        }
    }

    private Found member() {
        return new Found(
                new Bytes(reader.bytes(), reader.start(), reader.end()),
                reader.meters(),
                new Bytes(reader.bytes(), reader.idStart(), reader.idEnd()),
                false);
    }
}
