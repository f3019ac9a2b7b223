package io.starling.server.api.guard;

import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.FastThreadLocal;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/**
 * Threads for work that would hold up an event loop or an actor. Callers' tasks take {@link Turns} at the node's cores, or their
 * threads would outnumber the actors' at the scheduler. One that waits for its turn has no thread.
 *
 * <p>A turn should last a few milliseconds. A longer task {@linkplain #giveWay gives way} between its pieces, or is
 * {@linkplain #parse parsed} in a turn of another kind. One that waits for anything must {@link #endTurn} first.
 */
public final class Workers implements Executor, AutoCloseable {
    /** How many bodies with many bad lines are read at a time. */
    public static final int BAD_BODIES = 16;

    /** Parsing and preparing this much takes some 20 ms, and several times its size on the heap. */
    private static final int HEAVY_BYTES = 1 << 20;

    /** More than this is never parsed on an event loop. */
    private static final int LIGHT_BYTES = 64 << 10;

    /** The caller's task that the thread runs. */
    private static final FastThreadLocal<Shift> SHIFT = new FastThreadLocal<>();

    /** A space has a line for each, so that its heavy calls hold up neither its writes nor its results. */
    public enum Kind {
        WRITES,
        RESULTS,
        CALLS
    }

    /** Each line gets as many turns as any other, however many wait in it. */
    public record Line(String space, Kind kind) {
        /** For work whose space is not known. */
        public static final Line COMMON = new Line("", Kind.CALLS);
    }

    private static final class Shift {
        final Turns turns;
        final Line line;
        boolean hasTurn = true;

        Shift(Turns turns, Line line) {
            this.turns = turns;
            this.line = line;
        }
    }

    public final Semaphore turnsForBadLines = new Semaphore(BAD_BODIES);

    // A request has one task at a time, so the limit on connections bounds the threads. An idle node has none.
    private final ExecutorService threads = new ThreadPoolExecutor(
            0,
            Integer.MAX_VALUE,
            10,
            TimeUnit.SECONDS,
            new SynchronousQueue<>(),
            new DefaultThreadFactory("api", true),
            new ThreadPoolExecutor.DiscardPolicy());

    private final Turns shortTurns;
    private final Turns heavyTurns;

    /** For the inputs in between, which should not wait behind heavy ones. */
    private final Turns middleTurns;

    private final Turns scrapeTurn = new Turns(1);
    private final Turns onlyTurn = new Turns(1);

    /** @param heavyAtOnce how many large inputs may be parsed at a time */
    public Workers(int heavyAtOnce) {
        this(heavyAtOnce, Math.max(2, Runtime.getRuntime().availableProcessors()));
    }

    Workers(int heavyAtOnce, int tasksAtOnce) {
        shortTurns = new Turns(tasksAtOnce);
        heavyTurns = new Turns(heavyAtOnce);
        middleTurns = new Turns(heavyAtOnce);
    }

    /** For the node's own tasks, which start at once, and may wait long. */
    @Override
    public void execute(Runnable task) {
        threads.execute(task);
    }

    /** Runs a caller's task in its turn. */
    public void execute(Line line, Runnable task) {
        shortTurns.ask(
                line,
                () -> threads.execute(() -> {
                    SHIFT.set(new Shift(shortTurns, line));
                    try {
                        task.run();
                    } finally {
                        endTurn();
                        SHIFT.remove();
                    }
                }));
    }

    /** Whether this thread's task should stop, and leave the rest to a new one. Never on an event loop. */
    public static boolean shouldGiveWay() {
        Shift shift = SHIFT.getIfExists();
        return shift != null && (!shift.hasTurn || shift.turns.isWanted());
    }

    /** For a task that cannot stop, and so keeps its thread. It returns with a turn. No lock may be held. */
    public static void giveWay() {
        if (shouldGiveWay()) {
            endTurn();
            Shift shift = SHIFT.get();
            shift.turns.await(shift.line);
            shift.hasTurn = true;
        }
    }

    /** Comes before this thread waits for a caller or a disk. Its task goes on without a turn until it next gives way. */
    public static void endTurn() {
        Shift shift = SHIFT.getIfExists();
        if (shift != null && shift.hasTurn) {
            shift.hasTurn = false;
            shift.turns.end();
        }
    }

    /** Runs the parsing of an input on the calling worker. A large one waits its turn, which bounds cores and heap. */
    public void parse(long bytes, Runnable parsing) {
        if (bytes <= LIGHT_BYTES) {
            parsing.run();
            return;
        }
        runInTurn(bytes < HEAVY_BYTES ? middleTurns : heavyTurns, parsing);
    }

    /** The same for an input that cost its caller little to send. All those together get one core. */
    public void parseAlone(Runnable parsing) {
        runInTurn(onlyTurn, parsing);
    }

    /** The same for writing out the metrics, which takes long with many spaces, and should hold up nothing else. */
    public void scrape(Runnable writing) {
        runInTurn(scrapeTurn, writing);
    }

    /** The same for making a message that may be large. */
    public <T> T make(Supplier<T> message) {
        return inTurn(middleTurns, message);
    }

    private static void runInTurn(Turns turns, Runnable work) {
        var unused = inTurn(turns, () -> {
            work.run();
            return true;
        });
    }

    private static <T> T inTurn(Turns turns, Supplier<T> work) {
        endTurn();
        Shift shift = SHIFT.getIfExists();
        turns.await(shift == null ? Line.COMMON : shift.line);
        try {
            return work.get();
        } finally {
            turns.end();
        }
    }

    @Override
    public void close() {
        threads.shutdown();
        List.of(shortTurns, heavyTurns, middleTurns, scrapeTurn, onlyTurn).forEach(Turns::close);
    }
}
