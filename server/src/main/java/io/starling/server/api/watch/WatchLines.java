package io.starling.server.api.watch;

import io.starling.api.ChangeReader;
import io.starling.api.v1.Progress;
import io.starling.api.v1.Receipt;
import io.starling.server.api.exchange.LineOutput;
import io.starling.server.api.exchange.Refusal;
import io.starling.server.api.guard.Budget;
import io.starling.server.api.json.Line;
import io.starling.server.api.json.ReadyMembers;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.jspecify.annotations.Nullable;

/** Turns one stream's frames into lines. Frames that have queued up are merged, so a reader gets the newest state. */
final class WatchLines {
    /** About what the heap holds for an operation that waits for its turn. */
    private static final long STEP_BYTES = 300;

    /** A stream with results this small goes on even when others have used up the memory. */
    private static final long FREE_BYTES = 4 << 10;

    /** What the reader asked for, in its order. The gateway answers only watches, and the rest wait behind them. */
    sealed interface Step {}

    record Watched(HeldResult.Wishes wishes) implements Step {}

    record Dropped(String name) implements Step {}

    record Failed(Line.Bad line) implements Step {}

    final Pings pings = new Pings();
    private final Budget.Account memory;
    private final ChangeReader change = new ChangeReader();
    private final ReadyMembers ready = new ReadyMembers();
    private final Queue<Step> steps = new ConcurrentLinkedQueue<>();
    private final Map<String, Integer> numbers = new HashMap<>();
    private final Map<Integer, HeldResult> results = new HashMap<>();

    /** Results that are whole, and may hold news. */
    private Set<HeldResult> untold = new LinkedHashSet<>();

    private long heldBytes;

    WatchLines(Budget.Account memory) {
        this.memory = memory;
    }

    /** Of all the results. No round of lines repeats more than that. */
    long heldBytes() {
        return heldBytes;
    }

    /** Notes a step before the gateway hears of it, from any thread. Returns false when the node has no room. */
    boolean expect(Step step) {
        steps.add(step);
        return memory.add(STEP_BYTES);
    }

    /** Writes what the frames say. Throws a {@link Refusal}, between two lines, when the results do not fit. */
    void write(List<Frame> frames, LineOutput output) throws IOException {
        takeUnanswerableSteps(output);
        int lastProgress = frames.size() - 1;
        while (lastProgress >= 0 && frames.get(lastProgress).progress == null) {
            lastProgress--;
        }
        for (int i = 0; i < frames.size(); i++) {
            Frame frame = frames.get(i);
            for (Receipt receipt : frame.receipts) {
                onReceipt(output, receipt);
            }
            for (Frame.Item result : frame.results) {
                onResult(output, result, frame);
            }
            if (i == lastProgress) {
                tellResults(output);
                tellProgress(output, Objects.requireNonNull(frame.progress));
            }
        }
        tellResults(output);
    }

    private void onReceipt(LineOutput output, Receipt receipt) throws IOException {
        takeUnanswerableSteps(output);
        if (!(nextStep() instanceof Watched watched)) {
            throw new IllegalStateException("The gateway sent a receipt for no watch");
        }
        HeldResult.Wishes wishes = watched.wishes();
        if (receipt.getError().isEmpty()) {
            drop(wishes.name());
            numbers.put(wishes.name(), receipt.getNumber());
            HeldResult held = new HeldResult(wishes);
            results.put(receipt.getNumber(), held);
            hold(held.bytes());
            output.results.startQueryLine(wishes.name(), wishes.version());
            output.json.writeBooleanField("accepted", true);
            output.results.endLine();
        } else {
            tellError(output, wishes.name(), wishes.version(), receipt.getError());
        }
        takeUnanswerableSteps(output);
    }

    private void takeUnanswerableSteps(LineOutput output) throws IOException {
        for (Step step = steps.peek(); step != null && !(step instanceof Watched); step = steps.peek()) {
            nextStep();
            if (step instanceof Dropped dropped) {
                drop(dropped.name());
            } else if (step instanceof Failed failed) {
                tellError(
                        output,
                        failed.line().query(),
                        failed.line().version(),
                        failed.line().error());
            }
        }
    }

    private @Nullable Step nextStep() {
        memory.give(STEP_BYTES);
        return steps.poll();
    }

    private void drop(String name) {
        Integer number = numbers.remove(name);
        HeldResult dropped = number == null ? null : results.remove(number);
        if (dropped != null) {
            untold.remove(dropped);
            hold(-dropped.bytes());
        }
    }

    private void onResult(LineOutput output, Frame.Item result, Frame frame) throws IOException {
        HeldResult held = results.get(result.number());
        if (held == null) {
            return; // The reader has dropped it, and the gateway had not heard yet.
        }
        if (!result.more()) {
            untold.add(held);
        } else if (untold.remove(held)) {
            held.tell(output.results); // It will not be whole again for a while.
        }
        long before = held.bytes();
        change.open(
                result.change().array(), result.change().from(), result.change().to());
        held.apply(change, ready, frame.snapshot, frame.stale);
        hold(held.bytes() - before);
    }

    private void hold(long bytes) {
        heldBytes += bytes;
        if (!memory.add(bytes) && heldBytes > FREE_BYTES) {
            throw Refusal.unavailable(memory.refusal());
        }
    }

    private void tellResults(LineOutput output) throws IOException {
        for (HeldResult held : untold) {
            held.tell(output.results);
        }
        untold = new LinkedHashSet<>();
    }

    private void tellProgress(LineOutput output, Progress progress) throws IOException {
        List<String> late = new ArrayList<>();
        for (int number : progress.getExceptList()) {
            HeldResult held = results.get(number);
            if (held != null) {
                late.add(held.wishes.name());
            }
        }
        output.json.writeStartObject();
        output.json.writeNumberField("progress", progress.getSnapshot());
        output.json.writeBooleanField("stale", progress.getStale());
        output.results.texts("except", late);
        Long pong = pings.pong(progress.getPong());
        if (pong != null) {
            output.json.writeNumberField("pong", pong);
        }
        output.results.endLine();
    }

    private static void tellError(LineOutput output, @Nullable String name, @Nullable Long version, String error)
            throws IOException {
        output.results.startQueryLine(name, version);
        output.json.writeStringField("error", error);
        output.results.endLine();
    }
}
