package io.starling.server.api.http;

import io.starling.api.Members;
import io.starling.api.v1.Change;
import io.starling.api.v1.Member;
import io.starling.server.api.json.ResultWriter;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** One standing query's members, and how they differ from what its reader was last told. */
final class HeldResult {
    /**
     * What the reader asked for.
     *
     * @param ranked a nearest query
     * @param measured a query with a centre
     * @param moves whether a new position is news
     * @param changes whether lines after the first hold only the news
     */
    record Wishes(
            String name, @Nullable Long version, boolean ranked, boolean measured, boolean moves, boolean changes) {}

    /** One object as the reader knows it and as it is now. Null means outside the result. */
    private static final class Touched {
        final @Nullable Member told;

        @Nullable
        Member now;

        Touched(@Nullable Member told) {
            this.told = told;
        }
    }

    final Wishes wishes;
    private final Map<Integer, Member> byKey = new HashMap<>();

    /** By id, because a reset may give an object another key. */
    private Map<String, Touched> touched = new LinkedHashMap<>();

    private boolean told;
    private long snapshot;
    private boolean stale;

    HeldResult(Wishes wishes) {
        this.wishes = wishes;
    }

    int size() {
        return byKey.size();
    }

    void apply(Change change, long snapshot, boolean stale) {
        this.snapshot = snapshot;
        this.stale = stale;
        if (change.getReset()) {
            byKey.values().forEach(member -> touch(member, member, null));
            byKey.clear();
        }
        for (int key : change.getLeftList()) {
            Member before = byKey.remove(key);
            if (before != null) {
                touch(before, before, null);
            }
        }
        for (Member entered : change.getEnteredList()) {
            Member before = byKey.put(entered.getKey(), entered);
            if (before != null) {
                touch(before, before, null);
            }
            touch(entered, null, entered);
        }
        for (Member moved : change.getMovedList()) {
            Member before = byKey.get(moved.getKey());
            if (before == null) {
                throw new IllegalStateException("Object " + moved.getKey() + " moved but is no member");
            }
            Member after = moved.toBuilder().setId(before.getId()).build();
            byKey.put(moved.getKey(), after);
            touch(before, before, after);
        }
    }

    /** Writes a line if there is news. The result must be whole. */
    void tell(ResultWriter out) throws IOException {
        List<Member> entered = new ArrayList<>();
        List<Member> moved = new ArrayList<>();
        List<String> left = new ArrayList<>();
        touched.forEach((id, object) -> {
            if (object.now == null) {
                if (object.told != null) {
                    left.add(id);
                }
            } else if (object.told == null) {
                entered.add(object.now);
            } else if (wishes.moves() && !samePlace(object.told, object.now)) {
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

    private void write(ResultWriter out, String field, Collection<Member> members) throws IOException {
        Iterable<Member> ordered =
                wishes.ranked() ? members.stream().sorted(Members.RANK).toList() : members;
        out.members(field, ordered, snapshot, wishes.measured());
    }

    private void touch(Member which, @Nullable Member before, @Nullable Member after) {
        if (told) {
            touched.computeIfAbsent(which.getId(), id -> new Touched(before)).now = after;
        }
    }

    /** With look-ahead, a new speed or heading changes the distance, and so perhaps the order, in the same place. */
    private static boolean samePlace(Member one, Member other) {
        return one.getLonE7() == other.getLonE7()
                && one.getLatE7() == other.getLatE7()
                && one.getMeters() == other.getMeters();
    }
}
