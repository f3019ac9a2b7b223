package io.starling.cluster.tickets;

import static io.starling.cluster.sim.World.millis;

import com.google.protobuf.ByteString;
import io.starling.api.v1.Progress;
import io.starling.api.v1.Query;
import io.starling.api.v1.StaleCause;
import io.starling.api.v1.Watch;
import io.starling.api.v1.WatchFrame;
import io.starling.api.v1.WatchOp;
import io.starling.api.v1.WatchRequest;
import io.starling.cluster.port.Encodings;
import io.starling.cluster.port.QueryPort;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.ObjLongConsumer;

/** A subscriber at the bystander who pings, and notes which of its queries it has seen stale. */
final class Rider implements QueryPort.Subscriber {
    static final String ALL = "all";
    private static final int START_MS = 100;

    int pingMs = 100;

    /** Takes each query that a progress calls fresh, with the seq of its centre. */
    ObjLongConsumer<String> onFresh = (name, seq) -> {};

    /** Takes each query that a progress speaks for, fresh or not, with its snapshot. */
    ObjLongConsumer<String> onExact = (name, snapshot) -> {};

    long nowMs = START_MS;
    long pongMs;
    StaleCause cause = StaleCause.getDefaultInstance();

    /** The queries that have had a result which was not stale. */
    final Set<String> freshResults = new TreeSet<>();

    private final Senders senders;
    private final QueryPort.Stream stream;
    private final boolean eager;
    private final Map<Integer, String> names = new HashMap<>();
    private final BitSet marked = new BitSet();
    private final Set<String> stale = new TreeSet<>();
    private final Map<Integer, Long> centres = new TreeMap<>();

    Rider(Senders senders, boolean eager, Map<String, Query.Builder> queries) {
        this.senders = senders;
        this.eager = eager;
        stream = senders.nodes.ports(senders.bystander).queries().open(this);
        WatchRequest.Builder request = WatchRequest.newBuilder().setEager(eager);
        queries.forEach((name, query) -> request.addOpsBuilder()
                .setWatch(Watch.newBuilder().setName(name).setQuery(query)));
        stream.submit(request.build());
        staleDuring(1000);
    }

    /** The queries that were stale at any moment, or {@link #ALL}. */
    Set<String> staleDuring(int ms) {
        stale.clear();
        freshResults.clear();
        for (long endMs = nowMs + ms; nowMs < endMs; nowMs += Senders.STEP_MS) {
            if (nowMs % pingMs == 0) {
                stream.submit(WatchRequest.newBuilder()
                        .addOps(WatchOp.newBuilder().setPing(nowMs))
                        .build());
            }
            senders.world.runFor(millis(Senders.STEP_MS));
            if (nowMs + Senders.STEP_MS - pongMs > 500) {
                stale.add(ALL);
            }
        }
        return new TreeSet<>(stale);
    }

    /** The seq of its centre, or 0 if that is absent. */
    long centreOf(String name) {
        return centres.entrySet().stream()
                .filter(centre -> name.equals(names.get(centre.getKey())))
                .mapToLong(Map.Entry::getValue)
                .sum();
    }

    /** Those that the last progress has left stale. */
    Set<String> marked() {
        Set<String> some = new TreeSet<>();
        marked.stream().forEach(number -> some.add(names.get(number)));
        return some;
    }

    @Override
    public void frame(ByteString bytes) {
        WatchFrame frame = Encodings.parse(WatchFrame.parser(), bytes);
        frame.getReceiptsList().forEach(receipt -> names.put(receipt.getNumber(), receipt.getName()));
        frame.getResultsList()
                .forEach(result -> (frame.getStale() ? stale : freshResults).add(names.get(result.getNumber())));
        frame.getResultsList().stream()
                .filter(result -> result.getChange().hasCenter())
                .forEach(result -> centres.put(
                        result.getNumber(), result.getChange().getCenter().getSeq()));
        if (frame.hasProgress()) {
            Progress progress = frame.getProgress();
            marked.and(eager ? BitSet.valueOf(progress.getBehind().toByteArray()) : new BitSet());
            progress.getExceptList().forEach(marked::set);
            stale.addAll(progress.getStale() ? Set.of(ALL) : marked());
            pongMs = Math.max(
                    pongMs,
                    progress.hasCenterPong()
                            ? progress.getCenterPong()
                            : Math.max(progress.getPong(), progress.getLocalPong()));
            BitSet behind = BitSet.valueOf(progress.getBehind().toByteArray());
            centres.forEach((number, seq) -> {
                if (!marked.get(number) && !behind.get(number)) {
                    onExact.accept(names.get(number), progress.getSnapshot());
                }
                if (!progress.getStale() && !marked.get(number) && !behind.get(number)) {
                    onFresh.accept(names.get(number), seq);
                }
            });
            cause = progress.getStaleBecause();
        }
    }

    @Override
    public boolean isShownIds() {
        return true;
    }

    @Override
    public long backlogBytes() {
        return 0;
    }

    @Override
    public void ended(String reason) {
        throw new AssertionError(reason);
    }
}
