package io.starling.cluster.ledger;

import io.starling.api.v1.Fence;
import io.starling.cluster.copies.Mail;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Sidework;
import io.starling.cluster.ledger.catalog.Edition;
import io.starling.cluster.ledger.catalog.FencesAt;
import io.starling.cluster.wire.CatalogAsk;
import io.starling.cluster.wire.CatalogResult;
import io.starling.cluster.wire.FenceMessage;
import io.starling.cluster.wire.LedgerMessage;
import io.starling.model.SpacePrefix;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Answers gateways' asks for pages of fences and for forwarders. */
final class CatalogPages {
    private static final int PAGE_BYTES = 256 << 10;
    private static final int PAGE_FENCES_AT_A_PLACE = 2_000;

    /** An ask that has not had its turn after so long is dropped. A gateway that still wants it has asked again. */
    private static final long OUTDATED_NANOS = TimeUnit.SECONDS.toNanos(2);

    private static final int NANOS_PER_ENTRY = 500;
    private static final int NANOS_PER_BYTE = 5;

    private record Key(Address from, long token) {}

    private final Env env;
    private final FenceStore store;
    private final ShardCopies copies;
    private final Sidework sidework;
    private final Map<Key, Page> open = new HashMap<>();

    CatalogPages(Env env, FenceStore store, ShardCopies copies, Sidework sidework) {
        this.env = env;
        this.store = store;
        this.copies = copies;
        this.sidework = sidework;
    }

    /** The newest that the catalog is known to have reached, or -1. */
    long snapshot() {
        long snapshot = -1;
        for (ShardCopy copy : copies) {
            snapshot = store.covers(copy) ? Math.max(snapshot, copy.snapshot) : snapshot;
        }
        return snapshot;
    }

    /** A repeat only renews the ask that it repeats. */
    void onAsk(Address from, CatalogAsk ask) {
        open.computeIfAbsent(new Key(from, ask.getToken()), key -> {
                            var page = new Page(key, ask);
                            sidework.add(ask.getSpace(), page);
                            return page;
                        })
                        .askedNanos =
                env.nanos();
    }

    private final class Page implements Sidework.Job {
        private final Key key;
        private final CatalogAsk ask;
        private final CatalogResult.Builder result = CatalogResult.newBuilder();
        private @Nullable FencesAt atPlace;
        private long askedNanos;
        private boolean over;

        Page(Key key, CatalogAsk ask) {
            this.key = key;
            this.ask = ask;
        }

        @Override
        public boolean isOver() {
            return over;
        }

        @Override
        public long work(long mostNanos) {
            if (atPlace != null) {
                return atPlace.isDone() ? send(atPlace.found()) : atPlace.search(mostNanos);
            }
            result.setToken(ask.getToken()).setSnapshot(snapshot());
            if (env.nanos() - askedNanos > OUTDATED_NANOS || result.getSnapshot() < ask.getFloor()) {
                end();
                return 0;
            } else if (ask.getForwarders()) {
                store.catalog.forwarders().stream()
                        .filter(each -> SpacePrefix.spaceOf(each.getName()) == ask.getSpace())
                        .forEach(result::addForwarders);
                return send();
            } else if (!ask.getOnly().isEmpty()) {
                return send(Stream.ofNullable(store.catalog.named(ask.getOnly(), Long.MAX_VALUE))
                        .toList());
            } else if (!ask.hasPlace()) {
                return send(store.catalog.fencesAfter(ask.getSpace(), ask.getAfter()));
            }
            atPlace =
                    store.catalog.fencesAt(ask.getSpace(), ask.getAfter(), ask.getPlace(), PAGE_FENCES_AT_A_PLACE + 1);
            return atPlace.search(mostNanos);
        }

        private long send(Iterable<Edition> editions) {
            int leftBytes = Mail.pageBytes(env, key.from, PAGE_BYTES);
            for (Edition edition : editions) {
                if (leftBytes <= 0 || (ask.hasPlace() && result.getFencesCount() == PAGE_FENCES_AT_A_PLACE)) {
                    result.setMore(true);
                    break;
                }
                Fence fence = edition.stored().getRow().getPut();
                result.addFences(fence);
                leftBytes -= fence.getSerializedSize();
            }
            return send();
        }

        private long send() {
            end();
            CatalogResult page = result.build();
            Mail.send(
                    env,
                    key.from,
                    LedgerMessage.newBuilder()
                            .setFences(FenceMessage.newBuilder().setCatalogResult(page)));
            return (long) NANOS_PER_ENTRY * (page.getFencesCount() + page.getForwardersCount())
                    + (long) NANOS_PER_BYTE * page.getSerializedSize();
        }

        private void end() {
            over = true;
            open.remove(key);
        }
    }
}
