package io.starling.api;

import io.starling.api.v1.Change;
import io.starling.api.v1.Member;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The members of one result, kept current by its changes. */
public final class Members {
    /** The order of a nearest result: by distance, then by the id's UTF-8 bytes. */
    public static final Comparator<Member> RANK = Comparator.comparingDouble(Member::getMeters)
            .thenComparing(Member::getIdBytes, com.google.protobuf.ByteString.unsignedLexicographicalComparator());

    private final Map<Integer, Member> byKey = new HashMap<>();

    public void apply(Change change) {
        if (change.getReset()) {
            byKey.clear();
        }
        change.getLeftList().forEach(byKey::remove);
        for (Member entered : change.getEnteredList()) {
            byKey.put(entered.getKey(), entered);
        }
        for (Member moved : change.getMovedList()) {
            Member before = byKey.get(moved.getKey());
            if (before == null) {
                throw new IllegalStateException("Object " + moved.getKey() + " moved but is no member");
            }
            byKey.put(
                    moved.getKey(),
                    moved.toBuilder().setIdBytes(before.getIdBytes()).build());
        }
    }

    public int size() {
        return byKey.size();
    }

    /** Returns a copy in {@link #RANK} order. */
    public List<Member> ranked() {
        List<Member> members = new ArrayList<>(byKey.values());
        members.sort(RANK);
        return members;
    }
}
