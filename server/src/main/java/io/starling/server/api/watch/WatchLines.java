package io.starling.server.api.watch;

import static io.starling.server.api.json.ByteBuilder.ascii;

import io.starling.api.ChangeReader;
import io.starling.api.Fields;
import io.starling.api.PackedResults;
import io.starling.api.v1.Progress;
import io.starling.api.v1.Receipt;
import io.starling.api.v1.StaleCause;
import io.starling.api.v1.WatchFrame;
import io.starling.server.api.exchange.LineOutput;
import io.starling.server.api.exchange.Refusal;
import io.starling.server.api.guard.Budget;
import io.starling.server.api.json.ByteBuilder;
import io.starling.server.api.json.CauseJson;
import io.starling.server.api.json.Line;
import io.starling.server.api.json.ReadyMembers;
import it.unimi.dsi.fastutil.objects.Object2IntOpenHashMap;
import java.io.IOException;
import java.util.Arrays;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Turns one stream's frames into lines. Frames that have queued up are merged, so a reader gets the newest state. */
final class WatchLines {
    /** About what the heap holds for an operation that waits for its turn. */
    private static final long STEP_BYTES = 300;

    /** A stream with results this small goes on even when others have used up the memory. */
    private static final long FREE_BYTES = 4 << 10;

    /** Results are counted against the memory in steps of this, and at the end of each round. */
    private static final long UNCOUNTED_BYTES = 64 << 10;

    private static final byte[] NO_BYTES = {};
    private static final byte[] QUERY = ascii("{\"query\":");
    private static final byte[] VERSION = ascii(",\"version\":");
    private static final byte[] ACCEPTED = ascii(",\"accepted\":true}\n");
    private static final byte[] ERROR = ascii(",\"error\":");
    private static final byte[] SOON = ascii(",\"noRoom\":true,\"soon\":true}\n");
    private static final byte[] NO_ROOM = ascii(",\"noRoom\":true}\n");
    private static final byte[] END = ascii("}\n");
    private static final byte[] PROGRESS = ascii("{\"progress\":");
    private static final byte[] STALE = ascii(",\"stale\":true,\"except\":[");
    private static final byte[] FRESH = ascii(",\"stale\":false,\"except\":[");
    private static final byte[] EVERYWHERE = ascii(",\"everywhere\":true");
    private static final byte[] PONG = ascii(",\"pong\":");

    /** What the reader asked for, in its order. The gateway answers only watches, and the rest wait behind them. */
    sealed interface Step {}

    record Watched(HeldResult.Wishes wishes) implements Step {}

    record Dropped(String name) implements Step {}

    record Failed(Line.Bad line) implements Step {}

    final Pings pings = new Pings();

    private final Budget.Account memory;
    private final PackedResults packed = new PackedResults();
    private final ResultSlice slice = new ResultSlice();
    private final ChangeReader change = new ChangeReader();
    private final ReadyMembers ready = new ReadyMembers();
    private Newsroom newsroom = new Newsroom();
    private final Queue<Step> steps = new ConcurrentLinkedQueue<>();
    private final AtomicLong stepBytes = new AtomicLong();
    private final Object2IntOpenHashMap<String> numbers = new Object2IntOpenHashMap<>(1);

    /** By number. A stream's numbers are small. */
    private @Nullable HeldResult[] results = new HeldResult[1];

    private long heldBytes;
    private long countedBytes;

    WatchLines(Budget.Account memory) {
        this.memory = memory;
    }

    /** Of all the results. No round of lines repeats more than that. */
    long heldBytes() {
        return countedBytes;
    }

    /** While it is set, every line says that it is stale. */
    void setLate(boolean late) {
        newsroom.late = late;
    }

    /** Frees the results now, since the connection may stay for a while. */
    void abandon() {
        results = new HeldResult[1];
        newsroom = new Newsroom();
        while (nextStep() != null) {}
        memory.give(countedBytes);
        countedBytes = 0;
        heldBytes = 0;
    }

    /** Notes a step before the gateway hears of it, from any thread. Returns false when the node has no room. */
    boolean expect(Step step) {
        steps.add(step);
        stepBytes.addAndGet(bytesOf(step));
        return memory.add(bytesOf(step));
    }

    /** Of the steps that wait. A round may write a line for each. */
    long stepBytes() {
        return stepBytes.get();
    }

    /** A name has not been checked yet, or is what was wrong. */
    private static long bytesOf(Step step) {
        String name = step instanceof Failed failed
                ? failed.line().query()
                : step instanceof Watched watched ? watched.wishes().name() : ((Dropped) step).name();
        return STEP_BYTES
                + (name == null ? 0 : 2L * name.length())
                + (step instanceof Failed failed ? failed.line().error().length() : 0);
    }

    /** Writes what the frames say. Throws a {@link Refusal}, between two lines, when the results do not fit. */
    void write(Frames frames, LineOutput output) throws IOException {
        try {
            tell(frames, output);
        } finally {
            // Or the readers would keep the frames' array after it has been given up, and is no longer counted.
            packed.open(NO_BYTES, 0, 0);
            change.open(NO_BYTES, 0, 0, 0);
            ready.letGo();
        }
    }

    private void tell(Frames frames, LineOutput output) throws IOException {
        takeUnanswerableSteps(output);
        int lastProgress = frames.size() - 1;
        while (lastProgress > 0 && !hasProgress(frames.open(lastProgress))) {
            lastProgress--;
        }
        for (int i = 0; i < frames.size(); i++) {
            Progress progress = read(frames, i, output);
            if (i == lastProgress && progress != null) {
                count();
                newsroom.tellAll(output);
                tellProgress(output, progress);
            }
        }
        count();
        newsroom.tellAll(output);
        count();
    }

    private static boolean hasProgress(Fields frame) {
        while (frame.next()) {
            if (frame.number() == WatchFrame.PROGRESS_FIELD_NUMBER) {
                return true;
            }
        }
        return false;
    }

    /** Takes the receipts and then the results, wherever they stand in the frame, and returns its progress. */
    private @Nullable Progress read(Frames frames, int index, LineOutput output) throws IOException {
        Progress progress = null;
        long snapshot = 0;
        boolean stale = false;
        byte[] cause = CauseJson.LATE;
        byte[] frame = frames.open(index).bytes();
        packed.open(frame, 0, 0);
        for (Fields field = frames.open(index); field.next(); ) {
            int length = field.end() - field.start();
            switch (field.number()) {
                case WatchFrame.RECEIPTS_FIELD_NUMBER ->
                    onReceipt(output, Receipt.parser().parseFrom(field.bytes(), field.start(), length));
                case WatchFrame.PROGRESS_FIELD_NUMBER ->
                    progress = Progress.parser().parseFrom(field.bytes(), field.start(), length);
                case WatchFrame.PACKED_FIELD_NUMBER -> packed.open(frame, field.start(), field.end());
                case WatchFrame.SNAPSHOT_FIELD_NUMBER -> snapshot = field.value();
                case WatchFrame.STALE_FIELD_NUMBER -> stale = field.value() != 0;
                case WatchFrame.STALE_BECAUSE_FIELD_NUMBER ->
                    cause = CauseJson.of(StaleCause.parser().parseFrom(field.bytes(), field.start(), length));
                default -> {}
            }
        }
        while (packed.hasNext()) {
            slice.clear();
            while (!slice.isFull() && packed.next()) {
                slice.add(packed, frame);
            }
            slice.prefetch(results);
            for (int i = 0; i < slice.size(); i++) {
                slice.open(i, frame, snapshot, change);
                onResult(output, slice.number(i), slice.hasMore(i), snapshot, stale ? cause : CauseJson.NONE);
            }
        }
        return progress;
    }

    private void onReceipt(LineOutput output, Receipt receipt) throws IOException {
        takeUnanswerableSteps(output);
        if (receipt.getEnds()) {
            onEnded(output, receipt);
            return;
        }
        if (!(nextStep() instanceof Watched watched)) {
            throw new IllegalStateException("The gateway sent a receipt for no watch");
        }
        HeldResult.Wishes wishes = watched.wishes();
        byte[] lineStart = lineStart(wishes.name(), wishes.version());
        if (receipt.getError().isEmpty()) {
            drop(wishes.name());
            int number = receipt.getNumber();
            numbers.put(wishes.name(), number);
            results = number < results.length ? results : Arrays.copyOf(results, 2 * number);
            HeldResult held = new HeldResult(wishes, lineStart);
            results[number] = held;
            heldBytes += held.bytes();
            output.next().add(lineStart).add(ACCEPTED);
        } else {
            tellError(
                    output,
                    lineStart,
                    receipt.getError(),
                    receipt.getSoon() ? SOON : receipt.getNoRoom() ? NO_ROOM : END);
        }
        takeUnanswerableSteps(output);
    }

    private void onEnded(LineOutput output, Receipt receipt) throws IOException {
        HeldResult ended = numbered(receipt.getNumber());
        if (ended != null) {
            drop(ended.name);
            tellError(output, ended.lineStart, receipt.getError(), END);
        }
    }

    private void takeUnanswerableSteps(LineOutput output) throws IOException {
        for (Step step = steps.peek(); step != null && !(step instanceof Watched); step = steps.peek()) {
            nextStep();
            if (step instanceof Dropped dropped) {
                drop(dropped.name());
            } else if (step instanceof Failed failed) {
                Line.Bad line = failed.line();
                tellError(output, lineStart(line.query(), line.version()), line.error(), line.noRoom() ? NO_ROOM : END);
            }
        }
    }

    private @Nullable Step nextStep() {
        Step step = steps.poll();
        if (step != null) {
            stepBytes.addAndGet(-bytesOf(step));
            memory.give(bytesOf(step));
        }
        return step;
    }

    private void drop(String name) {
        int number = numbers.getOrDefault(name, -1);
        HeldResult dropped = numbered(number);
        if (dropped != null) {
            numbers.removeInt(name);
            results[number] = null;
            newsroom.forget(dropped);
            heldBytes -= dropped.bytes();
        }
    }

    private @Nullable HeldResult numbered(int number) {
        return number >= 0 && number < results.length ? results[number] : null;
    }

    /** The reader of changes is at its change. */
    private void onResult(LineOutput output, int number, boolean more, long snapshot, byte[] cause) throws IOException {
        HeldResult held = numbered(number);
        if (held == null) {
            return; // The reader has dropped it, and the gateway had not heard yet.
        }
        if (more) {
            newsroom.tell(held, output); // It will not be whole again for a while.
        }
        News news = newsroom.of(held);
        news.snapshot = snapshot;
        news.cause = cause;
        news.whole = !more;
        heldBytes -= held.bytes();
        newsroom.goneBytes -= news.goneBytes;
        held.apply(change, ready, news);
        heldBytes += held.bytes();
        newsroom.goneBytes += news.goneBytes;
        if (countableBytes() - countedBytes > UNCOUNTED_BYTES) {
            count();
        }
    }

    /** A member that has moved or left is kept as it was until its reader has been told. */
    private long countableBytes() {
        return heldBytes + (newsroom.goneBytes > UNCOUNTED_BYTES ? newsroom.goneBytes : 0);
    }

    private void count() {
        long bytes = countableBytes() - countedBytes;
        countedBytes += bytes;
        if (bytes != 0 && !memory.add(bytes) && heldBytes > FREE_BYTES) {
            throw Refusal.unavailable(memory.refusal());
        }
    }

    private void tellProgress(LineOutput output, Progress progress) throws IOException {
        output.next()
                .add(PROGRESS)
                .whole(progress.getSnapshot())
                .add(progress.getStale() || newsroom.late ? STALE : FRESH);
        boolean first = true;
        for (int i = 0; i < progress.getExceptCount(); i++) {
            HeldResult held = numbered(progress.getExcept(i));
            if (held != null) {
                (first ? output.next() : output.next().add(',')).quoted(held.name);
                first = false;
            }
        }
        ByteBuilder line = output.next().add(']');
        if (progress.hasStaleBecause() && (progress.getStale() || !newsroom.late)) {
            line.add(CauseJson.of(progress.getStaleBecause()));
        } else if (progress.getStale() || newsroom.late) {
            line.add(CauseJson.LATE);
        }
        if (progress.getEverywhere()) {
            line.add(EVERYWHERE);
        }
        Long pong = pings.pong(progress.getPong());
        if (pong != null) {
            line.add(PONG).whole(pong);
        }
        line.add('}').add('\n');
    }

    private static byte[] lineStart(@Nullable String name, @Nullable Long version) {
        ByteBuilder start = new ByteBuilder().add(QUERY);
        start = name == null ? start.add(ascii("null")) : start.quoted(name);
        return (version == null ? start : start.add(VERSION).whole(version)).toArray();
    }

    private static void tellError(LineOutput output, byte[] lineStart, String error, byte[] lineEnd)
            throws IOException {
        output.next().add(lineStart).add(ERROR).quoted(error).add(lineEnd);
    }
}
