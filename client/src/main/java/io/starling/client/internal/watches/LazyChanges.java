package io.starling.client.internal.watches;

import com.google.protobuf.ByteString;
import io.starling.api.ChangeList;
import io.starling.api.Members;
import io.starling.api.v1.Member;
import io.starling.client.Changes;
import io.starling.client.internal.watches.KeptQuery.ShownResult;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Changes that stay encoded until they are read. */
final class LazyChanges extends Changes {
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

    private LazyChanges(ShownResult after, boolean first) {
        this.after = after;
        this.first = first;
    }

    /** Applies an encoded change to the members in place, and keeps what is needed to describe it. */
    static LazyChanges applying(ShownResult shown, boolean first, ChangeList list, int index) {
        var changes = new LazyChanges(shown, first);
        if (list.isReset(index)) {
            changes.before = shown.copy();
        }
        changes.list = list;
        changes.index = index;
        shown.apply(list, index);
        return changes;
    }

    static LazyChanges since(Members before, ShownResult after, boolean first) {
        var changes = new LazyChanges(after, first);
        changes.before = before;
        return changes;
    }

    @Override
    public boolean first() {
        return first;
    }

    @Override
    public long snapshot() {
        return snapshot;
    }

    @Override
    public int size() {
        return after.size();
    }

    @Override
    public int count() {
        return list == null ? after.size() : list.entryCount(index);
    }

    @Override
    public boolean isEmpty() {
        return entered().isEmpty()
                && moved().isEmpty()
                && left().isEmpty()
                && (before == null
                        || (before.size() == after.size() && before.heading().equals(after.heading())));
    }

    @Override
    public List<Member> entered() {
        return difference().entered;
    }

    @Override
    public List<Member> moved() {
        return difference().moved;
    }

    @Override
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
