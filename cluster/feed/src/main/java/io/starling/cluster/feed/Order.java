package io.starling.cluster.feed;

import io.starling.cluster.env.Traffic;
import io.starling.cluster.wire.FeedContents;
import io.starling.cluster.wire.FeedMessage;
import io.starling.cluster.wire.FeedOrder;
import io.starling.cluster.wire.FeedRows;
import java.util.ArrayList;
import java.util.List;

/** A ledger node's end of a host's order for contents. */
final class Order {
    final FeedOrder wanted;
    private final Outbox outbox;
    private final Traffic traffic;
    private final List<FeedRows> gathered = new ArrayList<>();
    private long bytesLeft;

    Order(Outbox outbox, FeedOrder wanted) {
        this.outbox = outbox;
        this.wanted = wanted;
        traffic = wanted.getPressing() ? Traffic.LIVE : Traffic.REPAIR;
        bytesLeft = wanted.getBytes();
    }

    boolean isOpen() {
        return bytesLeft > 0;
    }

    boolean hasRoom() {
        return outbox.hasRoom(traffic);
    }

    void add(FeedRows run) {
        gathered.add(run);
        bytesLeft -= run.getRows().size();
    }

    boolean hasGathered() {
        return !gathered.isEmpty();
    }

    /** @param moreFrom the earliest snapshot that further runs may have, or 0 if the regions lack nothing */
    void send(long moreFrom) {
        bytesLeft = moreFrom == 0 ? 0 : bytesLeft;
        post(FeedContents.newBuilder()
                .setOrder(wanted.getNumber())
                .addAllRuns(gathered)
                .setMoreFrom(isOpen() ? moreFrom : 0));
        gathered.clear();
    }

    /** The host still waits for this order. If that or its end was lost, the host hears so behind whatever is under way. */
    void onAwaited(long number) {
        if (number != wanted.getNumber() || !isOpen()) {
            post(FeedContents.newBuilder().setOrder(number));
        }
    }

    private void post(FeedContents.Builder contents) {
        outbox.post(FeedMessage.newBuilder().setContents(contents), traffic);
    }
}
