package io.starling.client;

import com.google.protobuf.ByteString;
import io.starling.api.ChangeList;
import io.starling.api.Members;
import io.starling.api.v1.Member;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * How a result differs from the one before it, also across a replaced query or a reconnect: an object enters and leaves
 * in turn. Nothing is decoded until it is read, which must be during the listener's call.
 */
public final class Changes {
    private record Difference(List<Member> entered, List<Member> moved, List<Member> left) {}

    final ShownResult after;
    long snapshot;
    private final boolean first;

    /** Either the whole earlier result, or the list that has the one change since then. */
    private @Nullable Members before;

    private @Nullable ChangeList list;
    private int index;

    private @Nullable Difference difference;
    private boolean expired;

    private Changes(ShownResult after, boolean first) {
        this.after = after;
        this.first = first;
    }

    /** Applies an encoded change to the members in place, and keeps what is needed to describe it. */
    static Changes applying(ShownResult shown, boolean first, ChangeList list, int index) {
        var changes = new Changes(shown, first);
        if (list.isReset(index)) {
            changes.before = shown.copy();
        }
        changes.list = list;
        changes.index = index;
        shown.apply(list, index);
        return changes;
    }

    static Changes since(Members before, ShownResult after, boolean first) {
        var changes = new Changes(after, first);
        changes.before = before;
        return changes;
    }

    /** Whether this is the first result of this version of the query. */
    public boolean first() {
        return first;
    }

    /** What {@link StandingQuery#exactThrough} gives during the listener's call, at less cost. */
    public long snapshot() {
        return snapshot;
    }

    /** What {@link StandingQuery#size} gives during the listener's call, at less cost. */
    public int size() {
        return after.size();
    }

    /**
     * How many members were sent as entered, moved or left, or the size of a result that came whole. It decodes nothing,
     * so it suits monitoring.
     */
    public int count() {
        return list == null ? after.size() : list.entryCount(index);
    }

    /** Whether the result is the same as before, as it may be after {@link StandingQuery#replace}. */
    public boolean isEmpty() {
        return entered().isEmpty()
                && moved().isEmpty()
                && left().isEmpty()
                && (before == null || before.size() == after.size());
    }

    public List<Member> entered() {
        return difference().entered;
    }

    /** Members with a new report, new labels or a new distance. */
    public List<Member> moved() {
        return difference().moved;
    }

    /** As they last were in the result. */
    public List<Member> left() {
        return difference().left;
    }

    void expire() {
        expired = true;
    }

    private Difference difference() {
        if (difference == null) {
            if (expired) {
                throw new IllegalStateException("Read the changes during the listener's call, and keep the lists");
            }
            difference = before != null ? compare(before.ranked(), after.ranked()) : decodeChange();
        }
        return difference;
    }

    private Difference decodeChange() {
        ChangeList changes = Objects.requireNonNull(list);
        // An object that crosses a border may leave under one key and enter under another.
        var net = compare(after.left(changes, index), after.entered(changes, index));
        net.moved.addAll(after.moved(changes, index));
        return net;
    }

    private Difference compare(List<Member> before, List<Member> after) {
        Map<ByteString, Member> gone = new LinkedHashMap<>();
        before.forEach(member -> gone.put(member.getIdBytes(), member));
        List<Member> entered = new ArrayList<>();
        List<Member> moved = new ArrayList<>();
        for (Member member : after) {
            Member earlier = gone.remove(member.getIdBytes());
            if (earlier == null) {
                entered.add(member);
            } else if ((first || !this.after.query.registration.idsOnly)
                    && !earlier.toBuilder().setKey(member.getKey()).build().equals(member)) {
                moved.add(member);
            }
        }
        return new Difference(entered, moved, List.copyOf(gone.values()));
    }
}
