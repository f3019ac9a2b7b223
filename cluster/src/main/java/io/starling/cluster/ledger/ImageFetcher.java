package io.starling.cluster.ledger;

import io.starling.cluster.env.Env;
import io.starling.cluster.ledger.rows.Malformed;
import io.starling.cluster.ledger.table.Table;
import io.starling.cluster.ledger.table.TableImage;
import io.starling.cluster.wire.ImageAsk;
import io.starling.cluster.wire.ImageChunk;
import io.starling.cluster.wire.ImagePart;
import io.starling.cluster.wire.LedgerMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Brings copies up to date from images, a few at a time. A copy stays as it is until its image is on disk. */
final class ImageFetcher {
    private static final Logger LOG = LoggerFactory.getLogger(ImageFetcher.class);
    private static final int MOST_FETCHES = 3;

    /** 20 MB a second. An image is in memory four times on its way, and at full speed that makes collections long. */
    private static final long NANOS_PER_BYTE = 50;

    /** Larger images go quicker, so that a node still has them within a minute or two. */
    private static final long MOST_PACED_BYTES = 32 << 20;

    private static final long ASK_AGAIN_NANOS = TimeUnit.MILLISECONDS.toNanos(300);
    private static final long GIVE_UP_NANOS = TimeUnit.SECONDS.toNanos(2);

    private final Env env;
    private final Env.Lane lane;
    private final Copies copies;
    private final Checkpoints checkpoints;
    private final Consumer<Copy> onInstalled;
    private final DoubleConsumer installed;
    private final List<Fetch> fetches = new ArrayList<>();
    private long nextFetchNanos;

    private static final class Fetch {
        final Copy copy;
        final String source;
        final long token;
        final List<ImagePart> parts = new ArrayList<>();
        long image;
        long askedNanos;
        long heardNanos;
        boolean whole;

        @Nullable
        Table table;

        Fetch(Copy copy, long token, long nowNanos) {
            this.copy = copy;
            this.source = copy.placement.getPrimary().getNode();
            this.token = token;
            this.heardNanos = nowNanos;
        }
    }

    ImageFetcher(Env env, Env.Lane lane, Copies copies, Checkpoints checkpoints, Consumer<Copy> onInstalled) {
        this.env = env;
        this.lane = lane;
        this.copies = copies;
        this.checkpoints = checkpoints;
        this.onInstalled = onInstalled;
        nextFetchNanos = env.nanos();
        installed = env.meters().counter("ledger_images_total", "Copies that were brought up to date from an image.");
    }

    /** Starts a fetch if there is room. The primary repeats its advice for as long as the copy needs one. */
    void want(Copy copy, long imageBytes) {
        if (fetches.size() < MOST_FETCHES
                && env.nanos() - nextFetchNanos >= 0
                && copy.placement.hasPrimary()
                && fetches.stream().noneMatch(fetch -> fetch.copy.shard == copy.shard)) {
            var fetch = new Fetch(copy, env.random().nextLong(), env.nanos());
            fetches.add(fetch);
            nextFetchNanos = env.nanos() + NANOS_PER_BYTE * Math.min(Math.max(0, imageBytes), MOST_PACED_BYTES);
            ask(fetch);
        }
    }

    void onChunk(ImageChunk chunk) {
        for (Fetch fetch : fetches) {
            if (fetch.token == chunk.getToken() && !fetch.whole && fetch.parts.size() == chunk.getAfter()) {
                fetch.parts.addAll(chunk.getPartsList());
                fetch.image = chunk.getImage();
                fetch.heardNanos = env.nanos();
                fetch.whole = chunk.getLast();
                if (fetch.whole) {
                    long hashSeed = env.random().nextLong();
                    lane.submit(() -> load(fetch, hashSeed), () -> save(fetch));
                } else {
                    ask(fetch);
                }
            }
        }
    }

    void tick() {
        long nowNanos = env.nanos();
        fetches.removeIf(fetch -> !fetch.whole
                && (nowNanos - fetch.heardNanos > GIVE_UP_NANOS
                        || !fetch.source.equals(
                                fetch.copy.placement.getPrimary().getNode())));
        for (Fetch fetch : fetches) {
            if (!fetch.whole && nowNanos - fetch.askedNanos > ASK_AGAIN_NANOS) {
                ask(fetch);
            }
        }
    }

    private void ask(Fetch fetch) {
        fetch.askedNanos = env.nanos();
        Mail.toLedger(
                env,
                fetch.source,
                LedgerMessage.newBuilder()
                        .setImageAsk(ImageAsk.newBuilder()
                                .setShard(fetch.copy.shard)
                                .setEpoch(fetch.copy.epoch)
                                .setToken(fetch.token)
                                .setAfter(fetch.parts.size())
                                .setImage(fetch.image)));
    }

    private static void load(Fetch fetch, long hashSeed) {
        try {
            fetch.table = TableImage.load(fetch.copy.shard, hashSeed, fetch.parts);
        } catch (Malformed e) {
            LOG.error("The image of shard {} from {} is of no use: {}", fetch.copy.shard, fetch.source, e.getMessage());
        }
    }

    private void save(Fetch fetch) {
        Table table = fetch.table;
        Copy copy = fetch.copy;
        if (table == null || !isNews(copy, table)) {
            fetches.remove(fetch);
            return;
        }
        checkpoints.save(copy, table.applied(), () -> fetch.parts, () -> {
            fetches.remove(fetch);
            if (isNews(copy, table)) {
                LOG.info(
                        "Shard {} went from entry {} to {} by an image of {} ids from {}.",
                        copy.shard,
                        copy.applied(),
                        table.applied(),
                        table.ids(),
                        fetch.source);
                installed.accept(1);
                copy.install(table);
                onInstalled.accept(copy);
            }
        });
    }

    private boolean isNews(Copy copy, Table table) {
        return copies.get(copy.shard) == copy && table.applied() > copy.applied();
    }
}
