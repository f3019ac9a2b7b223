package io.starling.cluster.ledger;

import io.starling.cluster.copies.Mail;
import io.starling.cluster.env.Address;
import io.starling.cluster.env.Env;
import io.starling.cluster.env.Traffic;
import io.starling.cluster.ledger.table.Table;
import io.starling.cluster.ledger.table.TableImage;
import io.starling.cluster.rows.Malformed;
import io.starling.cluster.shards.Shards;
import io.starling.cluster.wire.ImageAsk;
import io.starling.cluster.wire.ImageChunk;
import io.starling.cluster.wire.ImagePart;
import io.starling.cluster.wire.LedgerMessage;
import io.starling.cluster.wire.Step;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.DoubleConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Brings stranded copies up to date from images, a few at a time. A copy stays as it is until its image is on disk. */
final class ImageFetcher {
    private static final Logger LOG = LoggerFactory.getLogger(ImageFetcher.class);

    private static final int MOST_FETCHES = 3;
    /** 4 MB a second. An image is in memory four times on its way, and at full speed that makes collections long. */
    private static final long NANOS_PER_BYTE = 250;

    /** Larger images go quicker, so that a node still has them within a minute or two. */
    private static final long MOST_PACED_BYTES = 2 << 20;

    /** A source that answers none of so many, one for each tick, is left. A slow one is waited for. */
    private static final int MOST_REMINDERS = 9;

    private final Env env;
    private final Env.Lane lane;
    private final ShardCopies copies;
    private final StepBacklog backlog;
    private final Checkpoints checkpoints;
    private final CatalogRepair catalog;
    private final Consumer<ShardCopy> onInstalled;
    private final DoubleConsumer installed;
    private final List<Fetch> fetches = new ArrayList<>();
    /** For each peer that has failed to give an image, the number of that failure. */
    private final Map<String, Long> failures = new HashMap<>();

    private long failed;
    private int nextShard;
    private long nextFetchNanos;

    private static final class Fetch {
        final ShardCopy copy;
        final String source;
        final long token;
        final List<ImagePart> parts = new ArrayList<>();
        long step;
        long snapshot;
        long bytes;
        int silentTicks;
        int asks;
        boolean whole;

        @Nullable
        Table table;

        Fetch(ShardCopy copy, String source, long token) {
            this.copy = copy;
            this.source = source;
            this.token = token;
        }
    }

    ImageFetcher(
            Env env,
            Env.Lane lane,
            ShardCopies copies,
            StepBacklog backlog,
            Checkpoints checkpoints,
            CatalogRepair catalog,
            Consumer<ShardCopy> onInstalled) {
        this.env = env;
        this.lane = lane;
        this.copies = copies;
        this.backlog = backlog;
        this.checkpoints = checkpoints;
        this.catalog = catalog;
        this.onInstalled = onInstalled;
        nextFetchNanos = env.nanos();
        installed = env.meters().counter("ledger_images_total", "Copies that were brought up to date from an image.");
    }

    void onChunk(ImageChunk chunk) {
        Fetch fetch = fetches.stream()
                .filter(each -> each.token == chunk.getToken() && !each.whole && each.parts.size() == chunk.getAfter())
                .findAny()
                .orElse(null);
        if (fetch == null) {
            return;
        }
        fetch.silentTicks = 0;
        if (chunk.hasQueued()) {
            if (!chunk.getQueued() && chunk.getAsk() == fetch.asks) {
                ask(fetch, false);
            }
            return;
        } else if (chunk.getPartsCount() == 0
                || contradictsSteps(chunk)
                || (chunk.getAfter() > 0 && chunk.getStep() != fetch.step)) {
            giveUp(fetch);
            return;
        }
        fetch.parts.addAll(chunk.getPartsList());
        fetch.step = chunk.getStep();
        fetch.snapshot = chunk.getSnapshot();
        fetch.whole = chunk.getLast();
        pace(fetch, chunk.getSerializedSize());
        if (fetch.whole) {
            noteSource(fetch);
            long hashSeed = env.random().nextLong();
            lane.submit(() -> load(fetch, hashSeed), () -> cover(fetch));
        } else {
            ask(fetch, false);
        }
    }

    /** The clone of a clone stems from the same node. A table that never held an id has no fault to pass on. */
    private static void noteSource(Fetch fetch) {
        ImagePart.Builder first = fetch.parts.get(0).toBuilder();
        if (first.getHead().getSlots() > 0 && first.getHead().getClonedFrom().isEmpty()) {
            first.getHeadBuilder().setClonedFrom(fetch.source);
            fetch.parts.set(0, first.build());
        }
    }

    private boolean contradictsSteps(ImageChunk chunk) {
        Step known = backlog.step(chunk.getStep());
        return known != null
                ? known.getSnapshot() != chunk.getSnapshot()
                : (chunk.getStep() < backlog.head().getNumber())
                        != (chunk.getSnapshot() < backlog.head().getSnapshot());
    }

    void tick() {
        for (Fetch fetch : List.copyOf(fetches)) {
            if (!fetch.whole && fetch.silentTicks++ == MOST_REMINDERS) {
                giveUp(fetch);
            } else if (!fetch.whole) {
                ask(fetch, true);
            }
        }
        startNext();
    }

    /** Saves a table as the copy's checkpoint, and then has the copy go on from it. */
    void install(
            ShardCopy copy, Table table, long step, long snapshot, Supplier<List<ImagePart>> parts, Runnable then) {
        copy.fetchingFrom = Math.min(step, backlog.stored());
        checkpoints.save(copy.shard, step, snapshot, parts, () -> {
            copy.fetchingFrom = ShardCopy.NONE;
            if (copies.get(copy.shard) == copy) {
                copy.install(table, step, snapshot);
                onInstalled.accept(copy);
            }
            then.run();
        });
    }

    /** Goes round the shards, so that one whose peers have no image holds up no other. It starts one at a time, whose size then paces the next. */
    private void startNext() {
        for (int i = 0; i < Shards.COUNT && fetches.size() < MOST_FETCHES && env.nanos() - nextFetchNanos >= 0; i++) {
            nextShard = (nextShard + 1) % Shards.COUNT;
            ShardCopy copy = copies.get(nextShard);
            if (copy != null
                    && copy.stranded
                    && checkpoints.hasRoomForImage()
                    && copy.fetchingFrom == ShardCopy.NONE
                    && !copy.peers.isEmpty()) {
                copy.fetchingFrom = Math.max(backlog.stored(), copy.step + 1);
                // The last peer in the list is the least likely to feed regions.
                String source = copy.peers.get(copy.peers.size() - 1);
                for (String peer : copy.peers) {
                    source = failures.getOrDefault(peer, 0L) < failures.getOrDefault(source, 0L) ? peer : source;
                }
                var fetch = new Fetch(copy, source, env.random().nextLong());
                fetches.add(fetch);
                ask(fetch, false);
                return;
            }
        }
    }

    private void pace(Fetch fetch, long bytes) {
        long paced = Math.max(0, Math.min(bytes, MOST_PACED_BYTES - fetch.bytes));
        fetch.bytes += bytes;
        nextFetchNanos = env.nanos() + Math.max(0, nextFetchNanos - env.nanos()) + NANOS_PER_BYTE * paced;
    }

    private void giveUp(Fetch fetch) {
        failures.put(fetch.source, ++failed);
        fetch.copy.fetchingFrom = ShardCopy.NONE;
        fetches.remove(fetch);
    }

    private void ask(Fetch fetch, boolean reminder) {
        var ask = ImageAsk.newBuilder()
                .setShard(fetch.copy.shard)
                .setLeastStep(fetch.copy.fetchingFrom)
                .setToken(fetch.token)
                .setReminder(reminder)
                .setNumber(reminder ? fetch.asks : ++fetch.asks)
                .setAfter(fetch.parts.size());
        Mail.send(
                env,
                new Address(fetch.source, Address.LEDGER),
                LedgerMessage.newBuilder().setImageAsk(ask),
                Traffic.URGENT);
    }

    private static void load(Fetch fetch, long hashSeed) {
        try {
            fetch.table = TableImage.load(fetch.copy.shard, hashSeed, fetch.parts);
        } catch (Malformed e) {
            LOG.error("The image of shard {} from {} is of no use: {}", fetch.copy.shard, fetch.source, e.getMessage());
        }
    }

    /** A table is of no use without the fences that it has seen. */
    private void cover(Fetch fetch) {
        Table table = fetch.table;
        if (table == null) {
            giveUp(fetch);
        } else {
            catalog.cover(fetch.copy, table, fetch.source, covered -> save(fetch, table, covered));
        }
    }

    private void save(Fetch fetch, Table table, boolean covered) {
        ShardCopy copy = fetch.copy;
        if (!covered) {
            checkpoints.hurryStranded();
        }
        if (!covered || copies.get(copy.shard) != copy) {
            giveUp(fetch);
            return;
        }
        LOG.debug(
                "Shard {} goes from step {} to {} by an image from {}.",
                copy.shard,
                copy.step,
                fetch.step,
                fetch.source);
        install(copy, table, fetch.step, fetch.snapshot, () -> fetch.parts, () -> {
            installed.accept(1);
            fetches.remove(fetch);
            startNext();
        });
    }
}
