package io.starling.cluster.feed;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.starling.api.Bytes;
import io.starling.cluster.shards.Masks;
import io.starling.cluster.shards.Shards;
import io.starling.cluster.wire.FeedRows;
import io.starling.model.ObjectState;
import io.starling.model.geo.Box;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Contents of shard 0 that arrive after later changes have been applied. */
class RegionFeedTest implements RegionSink {
    private final long[] through = new long[Shards.COUNT];
    private final RegionFeed feed = new RegionFeed(Box.GLOBE, 1, through);
    private final Set<Integer> slots = new TreeSet<>();

    @Test
    void aRunThatOverlapsTheLastBringsBackNoObjectThatHasLeft() {
        addContents(10, 1);
        leave(30, 0);
        addContents(20, 2);

        assertThat(slots).containsExactly(1);
    }

    @Test
    void aRunIsOrderedAgainIfALaterChangeOfItsSlotsWasPassedOver() {
        leave(30, 0);
        addContents(20, 2);

        assertThat(slots).isEmpty();
        assertThat(feed.received.nextSlot(0)).isZero();
    }

    @Test
    void aRunThatWaitsBetweenTwoGapsBringsNoObjectThatLeftInTheSecond() {
        addContents(10, 1);
        receiveContents(35, 2, 0, 1);
        missChangesThrough(30);
        missChangesThrough(40);
        receiveContents(40, 2, 1);
        load(40);

        assertThat(slots).containsExactly(1);
    }

    @Override
    public void put(ObjectState object) {
        slots.add(object.key / Shards.COUNT);
    }

    @Override
    public void remove(int key) {
        slots.remove(key / Shards.COUNT);
    }

    @Override
    public void removeIf(IntPredicate key) {
        slots.removeIf(slot -> key.test(slot * Shards.COUNT));
    }

    private void addContents(long snapshot, int endSlot) {
        receiveContents(snapshot, endSlot, IntStream.range(0, endSlot).toArray());
        load(snapshot);
    }

    private void receiveContents(long snapshot, int endSlot, int... presentSlots) {
        var object = new ObjectState();
        object.idBytes = new byte[1];
        object.idLength = 1;
        object.labels = ByteString.EMPTY;
        ByteString rows = piece(sorter -> {
            for (int slot : presentSlots) {
                object.key = slot * Shards.COUNT;
                sorter.putNamed(0, sorter.addNamed(object, snapshot, true));
            }
        });
        feed.addContents(FeedRows.newBuilder()
                .setSnapshot(snapshot)
                .setNextSlot(endSlot)
                .setRows(rows)
                .build());
    }

    private void missChangesThrough(long snapshot) {
        feed.onGap(Masks.of(0), snapshot);
        load(snapshot);
    }

    private void leave(long snapshot, int slot) {
        feed.addChanges(snapshot, Masks.ALL, null, Bytes.of(piece(sorter -> sorter.putLeave(0, slot * Shards.COUNT))));
        load(snapshot);
    }

    private void load(long snapshot) {
        through[0] = Math.max(through[0], snapshot);
        feed.loadUpTo(through[0]);
        feed.load(Long.MAX_VALUE, this);
    }

    static ByteString piece(Consumer<RowSorter> rows) {
        var sorter = new RowSorter();
        var out = new Buffer();
        sorter.addPieces(1);
        rows.accept(sorter);
        sorter.sort();
        sorter.write(0, out);
        return ByteString.copyFrom(out.bytes, 0, out.size);
    }
}
