package io.starling.cluster.queries;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.starling.api.ChangeReader;
import io.starling.api.Members;
import io.starling.api.PackedResults;
import io.starling.api.v1.Change;
import io.starling.api.v1.Member;
import io.starling.api.v1.Progress;
import io.starling.api.v1.Query;
import io.starling.api.v1.Receipt;
import io.starling.api.v1.Result;
import io.starling.api.v1.Watch;
import io.starling.api.v1.WatchFrame;
import io.starling.api.v1.WatchOp;
import io.starling.api.v1.WatchRequest;
import io.starling.cluster.port.QueryPort;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/** Reads a stream as a client would, and checks each result and each claim of no change against a full scan. */
final class CheckingSubscriber implements QueryPort.Subscriber {
    private static final class Watched {
        final Watch watch;
        final long floor;
        Members members = new Members();
        boolean begun;
        boolean answered;
        boolean partial;
        boolean dropped;
        boolean stale;
        long exactAt;

        Watched(Watch watch, long floor) {
            this.watch = watch;
            this.floor = floor;
        }
    }

    final QueryPort.Stream stream;
    final List<String> errors = new ArrayList<>();
    /** Unless 0, only one in so many results is checked. */
    int checksOneIn;

    int withoutRoom;
    Progress progress = Progress.getDefaultInstance();
    long deadlineNanos;
    long backlogBytes;
    long takenBytes;
    String ending = "";
    int frames;
    long bytes;
    long mostBytesAtOneSnapshot;
    int results;
    int pieces;
    int piecesOfLeavers;
    int progresses;
    int progressesWithStaleness;
    long longestSilenceNanos;
    int resets;

    /** The furthest that any query with a result has been behind the newest snapshot. */
    long mostBehindMicros;

    private final Rig rig;
    private final boolean eager;
    private final boolean packed;
    private final ArrayDeque<Watched> unreceipted = new ArrayDeque<>();
    private final Map<Integer, Watched> byNumber = new LinkedHashMap<>();
    private boolean throttled;
    private long snapshot;
    private long bytesAtSnapshot;
    private long progressNanos;

    CheckingSubscriber(Rig rig) {
        this(rig, false);
    }

    CheckingSubscriber(Rig rig, boolean eager) {
        this.rig = rig;
        this.eager = eager;
        packed = rig.nextPacks();
        snapshot = rig.snapshot;
        progressNanos = rig.world.nanos();
        stream = rig.gateway.open(this);
    }

    void watch(String name, Query query, boolean moves, long version) {
        watch(Watch.newBuilder()
                .setName(name)
                .setQuery(query)
                .setMoves(moves)
                .setVersion(version)
                .build());
    }

    void watch(Watch watch) {
        unreceipted.add(new Watched(watch, rig.snapshot));
        submit(WatchOp.newBuilder().setWatch(watch));
    }

    /** Asks for an area that another subscriber holds, as a client does when it changes gateway. */
    void resume(String name, CheckingSubscriber other) {
        Watched held = other.named(name);
        Watched watched =
                new Watched(held.watch.toBuilder().setSince(held.exactAt).build(), rig.snapshot);
        watched.members = held.members.copy();
        watched.begun = true;
        unreceipted.add(watched);
        submit(WatchOp.newBuilder().setWatch(watched.watch));
    }

    /** How far the query is behind the newest snapshot. */
    long behindMicros(String name) {
        return rig.snapshot - named(name).exactAt;
    }

    /** The same for the furthest of those that have had a result. */
    long behindMicros() {
        return byNumber.values().stream()
                .filter(watched -> watched.answered && !watched.dropped)
                .mapToLong(watched -> rig.snapshot - watched.exactAt)
                .max()
                .orElse(0);
    }

    boolean isStale(String name) {
        return progress.getStale() || named(name).stale;
    }

    private Watched named(String name) {
        return byNumber.values().stream()
                .filter(watched -> !watched.dropped && watched.watch.getName().equals(name))
                .findAny()
                .orElseThrow();
    }

    /** From now on its frames form a backlog, which shrinks at a rate that may change. */
    void throttle(LongSupplier bytesPerSecond) {
        throttled = true;
        rig.world.after(millis(10), () -> {
            backlogBytes = Math.max(0, backlogBytes - bytesPerSecond.getAsLong() / 100);
            throttle(bytesPerSecond);
        });
    }

    void unwatch(String name) {
        Stream.concat(unreceipted.stream(), byNumber.values().stream())
                .filter(watched -> watched.watch.getName().equals(name))
                .forEach(watched -> watched.dropped = true);
        submit(WatchOp.newBuilder().setUnwatch(name));
    }

    void submit(WatchOp.Builder op) {
        stream.submit(WatchRequest.newBuilder()
                .addOps(op)
                .setEager(eager)
                .setPacked(packed)
                .build());
    }

    /** Whether every query has a result, and the last progress vouches for all of them. */
    boolean allFresh() {
        return unreceipted.isEmpty()
                && !progress.getStale()
                && byNumber.values().stream()
                        .allMatch(watched -> (watched.answered && !watched.stale) || watched.dropped);
    }

    @Override
    public void frame(ByteString frame, long deadline) {
        deadlineNanos = deadline;
        frame(frame);
    }

    @Override
    public void frame(ByteString encoded) {
        WatchFrame frame;
        try {
            frame = WatchFrame.parseFrom(encoded);
        } catch (InvalidProtocolBufferException e) {
            throw new AssertionError(e);
        }
        frames++;
        backlogBytes += throttled ? encoded.size() : 0;
        bytes += encoded.size();
        bytesAtSnapshot = encoded.size() + (frame.getSnapshot() == snapshot ? bytesAtSnapshot : 0);
        mostBytesAtOneSnapshot = Math.max(mostBytesAtOneSnapshot, bytesAtSnapshot);
        frame.getReceiptsList().forEach(this::onReceipt);
        frame.getResultsList().forEach(result -> onResult(result, frame.getSnapshot()));
        assertThat(packed ? frame.getResultsCount() : frame.getPacked().size()).isZero();
        byte[] changes = frame.getPacked().toByteArray();
        for (var each = new PackedResults().open(changes, 0, changes.length); each.next(); ) {
            Members held = Objects.requireNonNull(byNumber.get(each.number())).members;
            Change change = new ChangeReader()
                    .open(changes, each.changeAt(), each.end(), frame.getSnapshot())
                    .toChange(held::get);
            onResult(
                    Result.newBuilder()
                            .setNumber(each.number())
                            .setMore(each.more())
                            .setChange(change)
                            .build(),
                    frame.getSnapshot());
        }
        if (frame.hasProgress()) {
            onProgress(frame.getProgress());
        }
    }

    @Override
    public long takenBytes() {
        return takenBytes;
    }

    @Override
    public long backlogBytes() {
        return backlogBytes;
    }

    @Override
    public void ended(String reason) {
        ending = reason;
    }

    private void onReceipt(Receipt receipt) {
        Watched watched = unreceipted.removeFirst();
        assertThat(receipt.getName()).isEqualTo(watched.watch.getName());
        if (receipt.getError().isEmpty()) {
            byNumber.put(receipt.getNumber(), watched);
        } else {
            errors.add(receipt.getError());
            withoutRoom += receipt.getNoRoom() ? 1 : 0;
        }
    }

    private void onResult(Result result, long at) {
        Watched watched = Objects.requireNonNull(byNumber.get(result.getNumber()));
        Change change = result.getChange();
        assertThat(at)
                .isGreaterThanOrEqualTo(eager ? watched.exactAt : snapshot)
                .isGreaterThanOrEqualTo(watched.floor);
        assertThat(watched.begun || change.getReset()).as("first is a reset").isTrue();
        List<Integer> keys = new ArrayList<>(change.getLeftList());
        Stream.concat(change.getEnteredList().stream(), change.getMovedList().stream())
                .forEach(member -> keys.add(member.getKey()));
        assertThat(keys.stream().distinct().count()).as("a key occurs once").isEqualTo(keys.size());
        int expectedSize =
                (change.getReset() ? 0 : watched.members.size()) + change.getEnteredCount() - change.getLeftCount();
        watched.members.apply(change);
        assertThat(watched.members.size())
                .as("only members leave, only others enter")
                .isEqualTo(expectedSize);
        snapshot = at;
        results++;
        resets += change.getReset() ? 1 : 0;
        watched.begun = true;
        watched.partial = result.getMore();
        if (result.getMore()) {
            pieces++;
            piecesOfLeavers += !change.getReset() && keys.size() == change.getLeftCount() ? 1 : 0;
        } else {
            watched.answered = true;
            watched.exactAt = at;
            check(watched);
        }
    }

    private void onProgress(Progress next) {
        progresses++;
        assertThat(next.getSnapshot()).isGreaterThanOrEqualTo(eager ? 0 : snapshot);
        assertThat(eager || next.getBehind().isEmpty()).isTrue();
        longestSilenceNanos = Math.max(longestSilenceNanos, rig.world.nanos() - progressNanos);
        progressNanos = rig.world.nanos();
        progress = next;
        snapshot = next.getSnapshot();
        progressesWithStaleness += next.getStale() || next.getExceptCount() > 0 ? 1 : 0;
        BitSet behind = BitSet.valueOf(next.getBehind().toByteArray());
        byNumber.forEach((number, watched) -> {
            if (watched.answered && !watched.dropped) {
                mostBehindMicros = Math.max(mostBehindMicros, rig.snapshot - watched.exactAt);
                watched.stale |= next.getExceptList().contains(number);
                if (!next.getExceptList().contains(number) && !behind.get(number)) {
                    onCovered(watched);
                }
            }
        });
    }

    private void onCovered(Watched watched) {
        assertThat(watched.partial).as("progress leaves out a partial result").isFalse();
        watched.stale = false;
        if (snapshot > watched.exactAt) {
            watched.exactAt = snapshot;
            if (rig.random.nextInt(4) == 0) {
                check(watched);
            }
        }
    }

    private void check(Watched watched) {
        if (checksOneIn > 0 && rig.random.nextInt(checksOneIn) > 0) {
            return;
        }
        Query query = watched.watch.getQuery();
        boolean withReports = query.hasNearest() || watched.watch.getMoves();
        List<Member> members = watched.members.ranked();
        assertThat(Town.describe(members, withReports))
                .as(() -> "at " + snapshot + ": " + watched.watch)
                .isEqualTo(rig.town.answer(query, snapshot, withReports));
    }
}
