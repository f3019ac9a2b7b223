package io.starling.server.api.guard;

import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Threads for work that would hold up an event loop or an actor. Each task starts at once, since one may wait long. */
public final class Workers implements Executor, AutoCloseable {
    /** How many bodies with many bad lines are read at a time. */
    public static final int BAD_BODIES = 16;

    /** Parsing and preparing this much takes some 20 ms, and several times its size on the heap. */
    private static final int HEAVY_BYTES = 1 << 20;

    /** More than this is never parsed on an event loop. */
    private static final int LIGHT_BYTES = 64 << 10;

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

    private final Semaphore heavyTurns;

    /** For the inputs in between, which should not wait behind heavy ones. */
    private final Semaphore middleTurns;

    private final Semaphore answerTurns;
    private final Semaphore scrapeTurn = new Semaphore(1, true);
    private final Semaphore onlyTurn = new Semaphore(1, true);

    /** @param heavyAtOnce how many large inputs may be parsed at a time, and how many long answers made */
    public Workers(int heavyAtOnce) {
        heavyTurns = new Semaphore(heavyAtOnce, true);
        middleTurns = new Semaphore(heavyAtOnce, true);
        answerTurns = new Semaphore(heavyAtOnce, true);
    }

    @Override
    public void execute(Runnable task) {
        threads.execute(task);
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

    /** For the calling worker, which makes one long answer. */
    public AnswerTurn answerTurn() {
        return new AnswerTurn();
    }

    /** Makes one piece of a long answer on the calling worker, in its turn. */
    public <T> T inTurn(Supplier<T> piece) {
        try (AnswerTurn turn = answerTurn()) {
            turn.await();
            return piece.get();
        }
    }

    /**
     * Long answers take turns at a few cores, piece by piece. Otherwise their threads would outnumber the actors' at the
     * scheduler. Whoever has a turn must end it before waiting for anything.
     */
    public final class AnswerTurn implements AutoCloseable {
        private boolean held;

        private AnswerTurn() {}

        public void await() {
            answerTurns.acquireUninterruptibly();
            held = true;
        }

        public void end() {
            if (held) {
                held = false;
                answerTurns.release();
            }
        }

        @Override
        public void close() {
            end();
        }
    }

    private static void runInTurn(Semaphore turns, Runnable parsing) {
        turns.acquireUninterruptibly();
        try {
            parsing.run();
        } finally {
            turns.release();
        }
    }

    @Override
    public void close() {
        threads.shutdown();
    }
}
