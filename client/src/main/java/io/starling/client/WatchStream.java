package io.starling.client;

import io.grpc.Status;
import io.starling.api.v1.Progress;
import io.starling.api.v1.Receipt;
import io.starling.api.v1.StarlingGrpc;
import io.starling.api.v1.WatchOp;
import io.starling.api.v1.WatchRequest;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** The watch protocol with one gateway: sends watches and pings, and reads frames where they lie. */
final class WatchStream extends Link {
    /** Frames come every 100 ms at most, so a stream that is quiet for this long gets no more queries. */
    static final long QUIET_NANOS = 300 * Loop.MILLI;

    /** Keeps the pings from queueing behind a flood of watches. */
    private static final int MAX_WITHOUT_RECEIPT = 2048;

    private static final int REQUEST_BYTES = 256 << 10;

    final int id;
    final Pings pings;

    /** All that are not released, in no order. */
    final List<Registration> registrations = new ArrayList<>();

    /** How many of them feed their query's result. */
    int feeding;

    long progressCount;
    long progressSnapshot;

    /** How many queries leave it in one tick, or 0 while it is not being left. */
    int leavingPerTick;

    boolean wasBehindWhenLastHeard;

    /** A query has been found stale because it is. A pong may renew it before the stream itself has noticed. */
    boolean seenStale;

    private final Watcher watcher;
    private final Results results;
    private final Queue<Registration> unsent = new ArrayDeque<>();
    private final Queue<Registration> withoutReceipt = new ArrayDeque<>();
    private final List<Registration> staged = new ArrayList<>();
    private final Frame frame = new Frame();
    private final List<Runnable> rejections = new ArrayList<>();

    /** The numbers of the registrations that the last progress listed in {@code except}. */
    private final BitSet excepted = new BitSet();

    private @Nullable Registration[] byNumber = new Registration[16];
    private ByteArrayOutputStream outgoing = new ByteArrayOutputStream();
    private int unreportedResults;
    private boolean staleByGateway;
    private boolean toldStale = true;

    /** When it last turned stale or fresh. */
    private long turnedNanos;

    WatchStream(Watcher watcher, Results results, int id, String gateway) {
        super(watcher.loop, gateway, StarlingGrpc.getWatchMethod());
        this.watcher = watcher;
        this.results = results;
        this.id = id;
        this.pings = new Pings(openedNanos);
        this.turnedNanos = openedNanos;
    }

    long freshUntilNanos() {
        return staleByGateway ? 0 : pings.freshUntilNanos();
    }

    boolean speaks(long now) {
        return wasHeard() && now - heardNanos() < QUIET_NANOS;
    }

    /** Whether it broke off while all was well, as a lost machine does and an overloaded one does not. */
    boolean hasFallenSilent() {
        return !wasBehindWhenLastHeard && loop.awakeNanosSince(heardNanos()) >= QUIET_NANOS;
    }

    boolean isFresh(long now) {
        return now < freshUntilNanos();
    }

    boolean hasBeenFreshFor(long nanos, long now) {
        return !toldStale && isFresh(now) && now - turnedNanos >= nanos;
    }

    boolean hasBeenStaleFor(long nanos, long now) {
        return toldStale && now - turnedNanos >= nanos;
    }

    Registration register(StandingQuery query) {
        var registration = new Registration(query, this);
        registration.position = registrations.size();
        registrations.add(registration);
        update(registration);
        return registration;
    }

    /** Sends the query's newest definition at the next flush that has room. */
    void update(Registration registration) {
        if (!registration.queued) {
            registration.queued = true;
            unsent.add(registration);
        }
    }

    void release(Registration registration) {
        if (registration.released) {
            return;
        }
        registration.released = true;
        registration.staged = null;
        forgetNumber(registration);
        Registration last = registrations.remove(registrations.size() - 1);
        if (last != registration) {
            last.position = registration.position;
            registrations.set(last.position, last);
        }
        if (registration.sentVersion > 0) {
            append(WatchOp.newBuilder().setUnwatch(registration.query.name()));
        }
    }

    void flush() {
        long now = loop.now();
        if (pings.isDue(now) && (hasRoom() || !wasHeard())) {
            append(WatchOp.newBuilder().setPing(pings.next(now)));
        }
        while (!unsent.isEmpty() && withoutReceipt.size() < MAX_WITHOUT_RECEIPT && hasRoom()) {
            Registration registration = unsent.remove();
            registration.queued = false;
            if (!registration.released && registration.query.askedVersion > registration.sentVersion) {
                registration.sentVersion = watcher.copyRequest(registration.query, outgoing);
                withoutReceipt.add(registration);
                sendIfFull();
            }
        }
        sendOutgoing();
    }

    void tick() {
        if (noteStaleness()) {
            results.tell();
            report();
        }
    }

    @Override
    void onReady() {
        flush();
    }

    @Override
    void onEnd(Status status) {
        watcher.onEnd(this, status);
        excepted.clear();
        report();
    }

    @Override
    void onMessage(byte[] message, int length) throws IOException {
        frame.open(message, length);
        synchronized (watcher.resultLock) {
            frame.receipts.forEach(this::onReceipt);
            staleByGateway |= frame.stale;
        }
        for (boolean last = false; !last; ) {
            last = frame.readGroup();
            @Nullable Registration[] group = new Registration[frame.changes.size()];
            for (int index = 0; index < frame.changes.size(); index++) {
                group[index] = numbered(frame.numbers[index]);
            }
            results.prefetcher.fetchForChanges(group, frame.changes);
            synchronized (watcher.resultLock) {
                applyGroup(group);
                if (last) {
                    onFrameApplied();
                }
            }
            results.tell();
        }
        rejections.forEach(Runnable::run);
        rejections.clear();
        if (frame.progress != null) {
            report();
        }
        if (!unsent.isEmpty()) {
            flush();
        }
    }

    private void onReceipt(Receipt receipt) {
        Registration registration = withoutReceipt.remove();
        StandingQuery query = registration.query;
        if (registration.released) {
            return;
        }
        if (!receipt.getError().isEmpty()) {
            if (receipt.getVersion() == query.askedVersion) {
                var error = new StarlingException(Status.Code.INVALID_ARGUMENT, receipt.getError());
                rejections.add(() -> watcher.fail(query, error));
            }
            return;
        }
        if (query.source() == registration) {
            results.freeze(query);
        }
        if (registration.released) {
            return;
        }
        int number = receipt.getNumber();
        if (numbered(number) != registration) {
            forgetNumber(registration);
            if (number >= byNumber.length) {
                byNumber = Arrays.copyOf(byNumber, 2 * number);
            }
            byNumber[number] = registration;
        }
        excepted.clear(number);
        registration.onAccepted(number, receipt.getVersion());
    }

    private void applyGroup(@Nullable Registration[] group) {
        unreportedResults += frame.changes.size();
        for (int index = 0; index < frame.changes.size(); index++) {
            Registration registration = group[index];
            // A query may have been dropped while its result was on its way.
            if (registration != null && !results.apply(registration, frame, index) && !registration.listedAsStaged) {
                registration.listedAsStaged = true;
                staged.add(registration);
            }
        }
    }

    private void onFrameApplied() {
        if (frame.progress != null) {
            onProgress(frame.progress);
        }
        staged.removeIf(registration -> {
            registration.listedAsStaged = !results.offerStaged(registration);
            return !registration.listedAsStaged;
        });
        noteStaleness();
        wasBehindWhenLastHeard = toldStale;
    }

    private void onProgress(Progress progress) {
        if (progress.getExceptCount() > 0 || !excepted.isEmpty()) {
            onExcept(progress);
        }
        progressCount++;
        progressSnapshot = Math.max(progressSnapshot, progress.getSnapshot());
        staleByGateway = progress.getStale() || frame.stale;
        pings.onPong(progress.getPong(), loop.now());
    }

    /** After a failover each progress lists the same thousands of queries, so only those that differ are looked into. */
    private void onExcept(Progress progress) {
        var changed = new BitSet();
        for (int i = 0; i < progress.getExceptCount(); i++) {
            if (numbered(progress.getExcept(i)) != null) {
                changed.set(progress.getExcept(i));
            }
        }
        changed.xor(excepted);
        excepted.xor(changed);
        for (int number = changed.nextSetBit(0); number >= 0; number = changed.nextSetBit(number + 1)) {
            Registration registration = Objects.requireNonNull(byNumber[number]);
            if (excepted.get(number)) {
                registration.onExcepted();
            } else {
                registration.excepted = false;
            }
            results.recheck(registration.query);
        }
    }

    /** Returns whether the stream as a whole has turned stale or fresh. */
    private boolean noteStaleness() {
        long now = loop.now();
        boolean stale = now >= freshUntilNanos();
        boolean turned = stale != toldStale || (seenStale && !stale);
        seenStale = false;
        if (!turned) {
            return false;
        }
        toldStale = stale;
        turnedNanos = now;
        registrations.forEach(registration -> results.recheck(registration.query));
        return true;
    }

    private void report() {
        List<StandingQuery> except = new ArrayList<>(excepted.cardinality());
        for (int number = excepted.nextSetBit(0); number >= 0; number = excepted.nextSetBit(number + 1)) {
            Registration registration = Objects.requireNonNull(byNumber[number]);
            if (registration.query.source() == registration) {
                except.add(registration.query);
            }
        }
        watcher.report(
                new StreamProgress(id, gateway, progressSnapshot, toldStale, feeding, unreportedResults, except));
        unreportedResults = 0;
    }

    private @Nullable Registration numbered(int number) {
        return number >= 0 && number < byNumber.length ? byNumber[number] : null;
    }

    private void forgetNumber(Registration registration) {
        if (numbered(registration.number) == registration) {
            byNumber[registration.number] = null;
            excepted.clear(registration.number);
        }
    }

    /** Encoded requests, one after another, are one request with all their operations. */
    private void append(WatchOp.Builder op) {
        outgoing.writeBytes(WatchRequest.newBuilder().addOps(op).build().toByteArray());
        sendIfFull();
    }

    private void sendIfFull() {
        if (outgoing.size() >= REQUEST_BYTES) {
            sendOutgoing();
        }
    }

    private void sendOutgoing() {
        if (outgoing.size() > 0) {
            send(Slices.of(outgoing.toByteArray()));
            outgoing = new ByteArrayOutputStream(1024);
        }
    }
}
