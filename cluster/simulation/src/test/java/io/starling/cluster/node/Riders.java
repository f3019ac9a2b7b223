package io.starling.cluster.node;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.starling.api.ChangeList;
import io.starling.api.Members;
import io.starling.api.PackedResults;
import io.starling.api.v1.Answer;
import io.starling.api.v1.Progress;
import io.starling.api.v1.Query;
import io.starling.api.v1.Receipt;
import io.starling.api.v1.WatchFrame;
import io.starling.api.v1.WatchRequest;
import io.starling.cluster.port.Encodings;
import io.starling.cluster.port.Ports;
import io.starling.cluster.port.QueryPort;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.Collectors;

/** A stream of standing queries by road. Each result, and what progress says of it, goes to the {@link Taxis} to be checked. */
final class Riders implements QueryPort.Subscriber {
    final List<Receipt> errors = new ArrayList<>();
    /** The names of those that were ever called stale. */
    final Set<String> stale = new HashSet<>();

    boolean mayEnd;
    /** Why the node has ended the stream, if it has. */
    String end = "";

    /** Makes it a slow reader. */
    long backlogBytes;

    private final Taxis taxis;
    private final QueryPort.Stream stream;
    private final SplittableRandom random = new SplittableRandom(3);
    private final List<Query> queries = new ArrayList<>();
    private final ArrayDeque<Query> sent = new ArrayDeque<>();
    private final Map<Integer, Held> held = new HashMap<>();
    private int progresses;

    private static final class Held extends Members {
        final String name;
        final Query query;
        boolean whole;

        Held(String name, Query query) {
            this.name = name;
            this.query = query;
        }
    }

    Riders(Taxis taxis, Ports gateway, int count, boolean packed) {
        this.taxis = taxis;
        stream = gateway.queries().open(this);
        stream.submit(WatchRequest.newBuilder().setPacked(packed).build());
        for (int rider = 0; rider < count; rider++) {
            queries.add(taxis.someQuery());
            watch(rider);
        }
    }

    /** One takes a few steps. */
    void walk() {
        int rider = random.nextInt(queries.size());
        Query.Builder query = queries.get(rider).toBuilder();
        query.getNearestBuilder().setLon(query.getNearest().getLon() + random.nextDouble(-0.0005, 0.0005));
        queries.set(rider, query.build());
        watch(rider);
    }

    int answered() {
        return (int) held.values().stream().filter(each -> each.whole).count();
    }

    /** Those that its results name. A rider who has just moved has none yet. */
    Set<String> maps() {
        return held.values().stream()
                .filter(each -> each.whole)
                .map(each -> each.heading().getMap())
                .collect(Collectors.toSet());
    }

    @Override
    public void frame(ByteString bytes) {
        WatchFrame frame = Encodings.parse(WatchFrame.parser(), ByteString.copyFrom(bytes.toByteArray()));
        frame.getReceiptsList().forEach(this::onReceipt);
        frame.getResultsList().forEach(result -> {
            held.get(result.getNumber()).apply(result.getChange());
            onResult(result.getNumber(), result.getMore(), frame);
        });
        byte[] packed = frame.getPacked().toByteArray();
        for (var result = new PackedResults().open(packed, 0, packed.length); result.next(); ) {
            var changes = new ChangeList();
            changes.clear(packed);
            changes.add(result.changeAt(), result.end(), frame.getSnapshot());
            held.get(result.number()).apply(changes, 0);
            onResult(result.number(), result.more(), frame);
        }
        if (frame.hasProgress()) {
            onProgress(frame.getProgress());
        }
    }

    @Override
    public long backlogBytes() {
        return backlogBytes;
    }

    @Override
    public void ended(String reason) {
        assertThat(mayEnd).as(reason).isTrue();
        end = reason;
    }

    private void watch(int rider) {
        var request = WatchRequest.newBuilder();
        request.addOpsBuilder().getWatchBuilder().setName("rider-" + rider).setQuery(queries.get(rider));
        sent.add(queries.get(rider));
        stream.submit(request.build());
    }

    private void onReceipt(Receipt receipt) {
        if (receipt.getEnds()) {
            assertThat(held.remove(receipt.getNumber()).name).isEqualTo(receipt.getName());
        }
        Query query = receipt.getEnds() ? null : sent.remove();
        if (receipt.getError().isEmpty()) {
            held.put(receipt.getNumber(), new Held(receipt.getName(), query));
        } else {
            errors.add(receipt);
        }
    }

    private void onResult(int number, boolean more, WatchFrame frame) {
        held.get(number).whole = !more;
        record(held.get(number), frame.getSnapshot(), frame.getStale());
    }

    private void onProgress(Progress progress) {
        progresses++;
        held.forEach((number, each) -> {
            if (progress.getExceptList().contains(number)) {
                stale.add(each.name);
            } else if ((number + progresses) % 8 == 0) {
                record(each, progress.getSnapshot(), progress.getStale());
            }
        });
    }

    private void record(Held result, long snapshot, boolean isStale) {
        if (result.whole) {
            Answer.Builder answer = Answer.newBuilder()
                    .setSnapshot(snapshot)
                    .setMap(result.heading().getMap())
                    .setOffRoad(result.heading().getOffRoad())
                    .addAllMembers(result.ranked());
            taxis.answered.add(new Taxis.Asked(result.query, answer.build()));
        }
        if (isStale) {
            stale.add(result.name);
        }
    }
}
