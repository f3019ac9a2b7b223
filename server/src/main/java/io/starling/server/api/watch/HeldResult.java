package io.starling.server.api.watch;

import io.starling.api.ChangeReader;
import io.starling.server.api.json.MemberFields;
import io.starling.server.api.json.ReadyMembers;
import io.starling.server.api.json.ResultWriter;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One standing query's {@link ReadyMembers}, and how they differ from what its reader was last told. */
final class HeldResult {
    private static final int QUERY_BYTES = 500;

    /** What a member costs beyond its own bytes. */
    private static final int MEMBER_BYTES = 120;

    /**
     * What the reader asked for.
     *
     * @param ranked a nearest query
     * @param measured a query with a centre
     * @param moves whether a new position, tag or mark is news
     * @param changes whether lines after the first hold only the news
     */
    record Wishes(
            String name, @Nullable Long version, boolean ranked, boolean measured, boolean moves, boolean changes) {}

    /** One object as the reader knows it and as it is now. Null means outside the result. */
    private static final class Touched {
        final byte @Nullable [] told;
        byte @Nullable [] now;

        Touched(byte @Nullable [] told) {
            this.told = told;
        }
    }

    final Wishes wishes;
    private final Int2ObjectOpenHashMap<byte[]> byKey = new Int2ObjectOpenHashMap<>(0);
    /** By id, because a reset may give an object another key. */
    private Map<String, Touched> touched = new LinkedHashMap<>();

    private long memberBytes;
    private int count = ChangeReader.NO_COUNT;
    private int toldCount = ChangeReader.NO_COUNT;
    private boolean told;
    private long snapshot;
    private boolean stale;

    HeldResult(Wishes wishes) {
        this.wishes = wishes;
    }

    /** About what the heap holds for it. */
    long bytes() {
        return QUERY_BYTES + memberBytes;
    }

    /** Applies the change at which the reader was opened. */
    void apply(ChangeReader change, ReadyMembers ready, long snapshot, boolean stale) {
        this.snapshot = snapshot;
        this.stale = stale;
        while (change.next()) {
            switch (change.step()) {
                case RESET -> {
                    byKey.values().forEach(this::onLeft);
                    byKey.clear();
                }
                case LEFT -> onLeft(byKey.remove(change.key()));
                case ENTERED -> {
                    byte[] entered = ready.entered(change, wishes.measured());
                    onLeft(byKey.put(change.key(), entered));
                    touch(entered, null, entered);
                }
                case MOVED -> {
                    byte[] before = byKey.get(change.key());
                    if (before == null) {
                        throw new IllegalStateException("Object " + change.key() + " moved but is no member");
                    }
                    byte[] after = ready.moved(before, change, wishes.measured());
                    byKey.put(change.key(), after);
                    touch(before, before, after);
                }
            }
        }
        count = change.count() == ChangeReader.NO_COUNT ? count : change.count();
    }

    /** Writes a line if there is news. The result must be whole. */
    void tell(ResultWriter out) throws IOException {
        if (count == ChangeReader.NO_COUNT) {
            tellMembers(out);
        } else if (count != toldCount) {
            toldCount = count;
            out.startQueryLine(wishes.name(), wishes.version());
            out.snapshot(snapshot, stale);
            out.count(count);
            out.endLine();
        }
    }

    private void tellMembers(ResultWriter out) throws IOException {
        List<byte[]> entered = new ArrayList<>();
        List<byte[]> moved = new ArrayList<>();
        List<String> left = new ArrayList<>();
        touched.forEach((id, object) -> {
            if (object.now == null) {
                if (object.told != null) {
                    left.add(id);
                }
            } else if (object.told == null) {
                entered.add(object.now);
            } else if (wishes.moves()
                    && !ReadyMembers.fieldsOf(object.told).samePlaceAndLabels(ReadyMembers.fieldsOf(object.now))) {
                moved.add(object.now);
            }
        });
        touched = new LinkedHashMap<>();
        if (told && entered.isEmpty() && moved.isEmpty() && left.isEmpty()) {
            return;
        }
        out.startQueryLine(wishes.name(), wishes.version());
        out.snapshot(snapshot, stale);
        if (told && wishes.changes()) {
            write(out, "entered", entered);
            write(out, "moved", moved);
            out.texts("left", left);
        } else {
            write(out, "objects", byKey.values());
        }
        out.endLine();
        told = true;
    }

    private void write(ResultWriter out, String field, Collection<byte[]> members) throws IOException {
        Iterable<byte[]> ordered = wishes.ranked()
                ? members.stream()
                        .map(ReadyMembers::fieldsOf)
                        .sorted(MemberFields.RANK)
                        .map(MemberFields::bytes)
                        .toList()
                : members;
        out.readyMembers(field, ordered, snapshot);
    }

    private void onLeft(byte @Nullable [] member) {
        if (member != null) {
            touch(member, member, null);
        }
    }

    private void touch(byte[] which, byte @Nullable [] before, byte @Nullable [] after) {
        memberBytes += bytesOf(after) - bytesOf(before);
        if (told) {
            touched.computeIfAbsent(ReadyMembers.fieldsOf(which).id(), id -> new Touched(before)).now = after;
        }
    }

    private static int bytesOf(byte @Nullable [] member) {
        return member == null ? 0 : MEMBER_BYTES + member.length;
    }
}
