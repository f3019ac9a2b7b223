package io.starling.server.runtime;

import io.starling.cluster.env.Actor;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.feed.FeedReader;
import io.starling.cluster.feed.RegionFeed;
import io.starling.cluster.feed.RegionSink;
import io.starling.cluster.wire.Envelope;
import io.starling.cluster.wire.View;
import io.starling.model.ObjectState;
import io.starling.model.geo.Box;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;

/** A host of a {@link LedgerDrill}. In place of an index, it notes each key's newest seq in an array that all hosts share. */
final class DrillHost implements Actor, RegionSink {
    /** The snapshot that all its regions have reached. */
    volatile long reached;

    private final FeedReader reader;
    private final List<RegionFeed> regions = new ArrayList<>();
    private final int[] seqs;
    private final LongConsumer onReached;

    DrillHost(Env env, View view, List<Box> boxes, int[] seqs, LongConsumer onReached) {
        this.seqs = seqs;
        this.onReached = onReached;
        reader = new FeedReader(env, 1 << 28, () -> {});
        env.execute(() -> {
            reader.onView(view);
            boxes.forEach(box -> regions.add(reader.open(regions.size(), box)));
        });
    }

    @Override
    public void onMessage(Address from, Envelope message) {
        if (message.hasFeed()) {
            reader.onMessage(from, message.getFeed());
        }
    }

    @Override
    public void onIdle() {
        for (long next = reader.next(); ; next = reader.next()) {
            boolean whole = true;
            for (RegionFeed region : regions) {
                if (next != 0 && region.isFilledBy(next)) {
                    region.reach(next, this);
                } else {
                    whole = false;
                    region.load(Long.MAX_VALUE, this);
                }
            }
            if (next == 0) {
                break;
            } else if (whole) {
                reached = next;
                onReached.accept(next);
            }
        }
        reader.endTurn();
    }

    @Override
    public void put(ObjectState object) {
        seqs[object.key] = (int) object.seq;
    }

    @Override
    public void remove(int key) {}

    @Override
    public void removeIf(IntPredicate key) {}
}
