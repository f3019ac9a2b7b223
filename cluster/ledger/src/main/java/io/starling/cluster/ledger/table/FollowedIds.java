package io.starling.cluster.ledger.table;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.starling.api.v1.Member;
import io.starling.cluster.port.Encodings;
import io.starling.index.objects.Motion;
import io.starling.model.Includes;
import io.starling.model.ObjectState;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The ids of one table that somebody follows. It costs a write one bit's test, and a followed object its changes. */
public final class FollowedIds {
    /** It may be called on any thread that steps the table. */
    public interface Listener {
        /** The member has no key, id or labels, and is null if the object is absent. The labels are the table's own. */
        void onSighting(long snapshot, @Nullable Member member, ByteString labels);
    }

    private static final class Followed {
        final byte[] id;
        final List<Listener> listeners = new ArrayList<>(1);
        long expires = ObjectState.NEVER;

        @Nullable
        Member member;

        ByteString labels = ByteString.EMPTY;

        Followed(ByteString id) {
            this.id = id.toByteArray();
        }
    }

    private final Table table;
    private final Map<ByteString, Followed> byId = new HashMap<>();
    private final BitSet slots = new BitSet(0);
    private final IntArrayList written = new IntArrayList(0);
    private final ObjectState state = new ObjectState();

    /** None of them expires before this snapshot. */
    private long firstExpiry = ObjectState.NEVER;

    FollowedIds(Table table) {
        this.table = table;
    }

    /** Tells the listener at once what the object is at this snapshot, which the table has just reached. */
    public void follow(ByteString id, long snapshot, Listener listener) {
        Followed followed = byId.computeIfAbsent(id, Followed::new);
        look(followed, snapshot);
        followed.listeners.add(listener);
        listener.onSighting(snapshot, followed.member, followed.labels);
    }

    public void drop(ByteString id, Listener listener) {
        Followed followed = Objects.requireNonNull(byId.get(id));
        followed.listeners.remove(listener);
        if (followed.listeners.isEmpty()) {
            byId.remove(id);
            int slot = slotOf(followed);
            if (slot != IdIndex.ABSENT) {
                slots.clear(slot);
            }
        }
    }

    boolean hasAny() {
        return !slots.isEmpty();
    }

    void onWritten(int slot) {
        if (slots.get(slot)) {
            written.add(slot);
        }
    }

    void onNewId(int slot) {
        if (!byId.isEmpty()) {
            slots.set(slot, byId.containsKey(idOf(slot)));
        }
    }

    /** Tells of what has changed since the last call. */
    public void onStepTaken(long snapshot) {
        while (!written.isEmpty()) {
            int slot = written.popInt();
            Followed followed = table.freeSlots.get(slot) ? null : byId.get(idOf(slot));
            if (followed != null) {
                look(followed, snapshot);
            }
        }
        if (snapshot >= firstExpiry) {
            firstExpiry = ObjectState.NEVER;
            for (Followed followed : byId.values()) {
                if (followed.expires <= snapshot) {
                    look(followed, snapshot);
                }
                firstExpiry = Math.min(firstExpiry, followed.expires);
            }
        }
    }

    private void look(Followed followed, long snapshot) {
        int slot = slotOf(followed);
        Member member = null;
        ByteString labels = ByteString.EMPTY;
        followed.expires = ObjectState.NEVER;
        if (slot != IdIndex.ABSENT) {
            slots.set(slot);
            if (table.lonE7(slot, snapshot) != Table.ABSENT) {
                member = read(slot);
                labels = table.labels(slot).shown();
                followed.expires = state.expires;
                firstExpiry = Math.min(firstExpiry, state.expires);
            }
        }
        if (!Objects.equals(member, followed.member) || !labels.equals(followed.labels)) {
            followed.member = member;
            followed.labels = labels;
            followed.listeners.forEach(listener -> listener.onSighting(snapshot, followed.member, followed.labels));
        }
    }

    private Member read(int slot) {
        table.readReport(slot, state);
        byte[] included = new byte[Includes.MOST_OTHER_BYTES + state.fields.encodedBytes()];
        int end = Includes.write(Includes.ALL, state.fields, state.speedMicros, state.headingE7, included, 0);
        return Encodings.parse(Member.parser(), UnsafeByteOperations.unsafeWrap(included, 0, end)).toBuilder()
                .setEpoch(state.epoch)
                .setSeq(state.seq)
                .setLonE7(state.lonE7)
                .setLatE7(state.latE7)
                .setReported(state.reported)
                .setSpeedClass(Motion.speedClass(Motion.of(state)))
                .build();
    }

    private int slotOf(Followed followed) {
        return table.index.find(followed.id, 0, followed.id.length);
    }

    private ByteString idOf(int slot) {
        return ByteString.copyFrom(table.pages.idBytes(slot), table.pages.idOffset(slot), table.pages.idLength(slot));
    }
}
