package io.starling.index;

import com.google.protobuf.ByteString;
import io.starling.api.ChangeBuffer;
import io.starling.index.objects.RegionObjects;
import io.starling.index.objects.TagLists;
import io.starling.index.results.PartialSink;
import io.starling.index.store.Hashes;
import java.util.ArrayList;
import java.util.List;

/**
 * Tells subscribers which tags and marks a region may have. A change names each by its {@link #hash}, as a key that has
 * left, so any number of changes fold into their union. A reset names all that are there, and a later change those that
 * have come. Those that have gone are forgotten only with the next reset.
 */
public final class TagWatches {
    /** The count of a reset that names nothing, since the region has too many. */
    public static final int ANY = Integer.MAX_VALUE;

    /** A reset follows once half as many have come as the last one named, and this many more. */
    public static final int SPARE_TAGS = 64;

    private static final int MOST_TAGS = 1 << 20;
    private static final int ROOM_BYTES_PER_TAG = 320;
    private static final int KEPT_BYTES = 4096;

    private final RegionObjects fleet;
    private final TagLists tags;
    private final long mostTags;
    private final List<Watch> watches = new ArrayList<>(0);
    private final ChangeBuffer change = new ChangeBuffer();

    private static final class Watch {
        final long subscriber;
        /** How many its last reset named, or -1 before the first. */
        int named = -1;

        int arrivals;

        Watch(long subscriber) {
            this.subscriber = subscriber;
        }
    }

    TagWatches(RegionObjects fleet, long roomBytes) {
        this.fleet = fleet;
        tags = fleet.tagLists;
        mostTags = Math.min(MOST_TAGS, roomBytes / ROOM_BYTES_PER_TAG);
    }

    /** All nodes of a cluster must agree on it. */
    public static int hash(ByteString tag) {
        return Hashes.of(tag.toByteArray(), 0, tag.size());
    }

    /** The sink gets the subscriber in place of a query's tag. */
    public void add(long subscriber) {
        watches.add(new Watch(subscriber));
    }

    public void remove(long subscriber) {
        watches.removeIf(watch -> watch.subscriber == subscriber);
    }

    int size() {
        return watches.size();
    }

    /** They start in the order in which they came. */
    boolean hasWork() {
        return !watches.isEmpty() && watches.get(watches.size() - 1).named < 0;
    }

    /** A reset may take milliseconds, so a settle makes one at most. */
    void settle(long snapshot, PartialSink sink) {
        boolean mayReset = true;
        for (int i = 0; i < watches.size(); i++) {
            Watch watch = watches.get(i);
            change.begin(snapshot, KEPT_BYTES);
            if (mayReset && (watch.named < 0 || watch.arrivals > watch.named / 2 + SPARE_TAGS)) {
                mayReset = false;
                nameAll(watch);
            } else if (watch.named >= 0 && watch.named != ANY) {
                nameArrivals(watch);
            }
            if (change.size() > 0) {
                sink.partial(watch.subscriber, watch.named, 0, true, change.array(), 0, change.size());
            }
        }
    }

    private void nameAll(Watch watch) {
        change.reset();
        watch.arrivals = 0;
        watch.named = tags.distinct() > mostTags ? ANY : tags.distinct();
        for (int tag = 0, left = watch.named == ANY ? 0 : watch.named; left > 0; tag++) {
            left -= name(tag);
        }
    }

    private void nameArrivals(Watch watch) {
        for (int i = 0; i < tags.arrivals.size(); i++) {
            watch.arrivals += name(tags.arrivals.getInt(i));
        }
    }

    /** Returns 0 if no object has it, or else 1. */
    private int name(int tag) {
        if (tags.count(tag) == 0) {
            return 0;
        }
        change.left(fleet.labels.hashOfTag(tag));
        return 1;
    }
}
