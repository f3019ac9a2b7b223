package io.starling.server.api.guard;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.server.api.guard.Workers.Kind;
import io.starling.server.api.guard.Workers.Line;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class WorkersTest {
    private static final Line GREEDY = new Line("greedy", Kind.CALLS);
    private static final Line MODEST = new Line("modest", Kind.CALLS);

    private final Workers workers = new Workers(1, 1);
    private final Semaphore goOn = new Semaphore(0);
    private final BlockingQueue<String> done = new LinkedBlockingQueue<>();

    @AfterEach
    void close() {
        workers.close();
    }

    @Test
    void aCrowdHoldsUpNeitherAnotherSpaceNorItsOwnWrites() throws InterruptedException {
        workers.execute(GREEDY, goOn::acquireUninterruptibly);
        for (int call = 0; call < 1000; call++) {
            workers.execute(GREEDY, () -> done.add("crowd"));
        }
        workers.execute(MODEST, () -> done.add("neighbour"));
        workers.execute(new Line("greedy", Kind.WRITES), () -> done.add("writes"));
        assertThat(done).isEmpty();

        goOn.release();

        assertThat(next(4)).containsExactly("crowd", "neighbour", "writes", "crowd");
        assertThat(next(998)).containsOnly("crowd");
    }

    @Test
    void aLongTaskGivesWayBetweenItsPieces() throws InterruptedException {
        workers.execute(GREEDY, () -> {
            goOn.acquireUninterruptibly();
            done.add("first piece");
            Workers.giveWay();
            done.add("second piece");
        });
        workers.execute(MODEST, () -> done.add("neighbour"));

        goOn.release();

        assertThat(next(3)).containsExactly("first piece", "neighbour", "second piece");
    }

    @Test
    void oneThatWaitsOrParsesALargeInputHoldsUpNoOther() throws InterruptedException {
        workers.execute(GREEDY, () -> {
            Workers.endTurn();
            goOn.acquireUninterruptibly();
        });
        workers.execute(GREEDY, () -> workers.parse(1 << 20, goOn::acquireUninterruptibly));
        workers.execute(GREEDY, () -> done.add("small"));

        assertThat(next(1)).containsExactly("small");
        goOn.release(2);
    }

    @Test
    void aTaskThatFailsEndsItsTurn() throws InterruptedException {
        workers.execute(GREEDY, () -> {
            Thread.currentThread().setUncaughtExceptionHandler((thread, failure) -> {});
            throw new IllegalStateException();
        });
        workers.execute(MODEST, () -> done.add("next"));

        assertThat(next(1)).containsExactly("next");
    }

    private List<String> next(int count) throws InterruptedException {
        List<String> names = new ArrayList<>();
        while (names.size() < count) {
            names.add(done.poll(30, SECONDS));
        }
        return names;
    }
}
