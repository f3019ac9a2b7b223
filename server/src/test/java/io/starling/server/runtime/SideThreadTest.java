package io.starling.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.cluster.env.Address;
import io.starling.server.runtime.Sharing.Load;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Four actors for queries that are apart, on real threads. Their loop does not know them, so only the test moves them. */
@Timeout(TestNode.PATIENCE_SECONDS)
class SideThreadTest {
    private final TestNode node = new TestNode("test", TestNode.freeName(), null, 4);
    private final List<ActorRunner> actors;

    SideThreadTest() throws IOException {
        node.spawn(Address.LEDGER);
        ActorLoop loop = Objects.requireNonNull(node.platform.actor(Address.LEDGER)).loop;
        actors = IntStream.range(0, 4)
                .mapToObj(number ->
                        new ActorRunner(node.platform, new Address(node.name, Address.slotOfQueries(number)), loop))
                .toList();
        actors.forEach(ActorRunner::goApart);
    }

    @AfterEach
    void stop() {
        actors.forEach(ActorRunner::recall);
        actors.forEach(ActorRunner::awaitReturn);
        node.close();
    }

    @Test
    void theyTakeAsManyThreadsAsTheirLoadNeeds() {
        assertThat(threadsAt(0.05)).isEqualTo(1);
        assertThat(threadsAt(0.14)).isEqualTo(1);
        assertThat(threadsAt(0.16)).isEqualTo(4);
        assertThat(threadsAt(0.16)).isEqualTo(2);
        assertThat(threadsAt(0.25)).isEqualTo(2);
    }

    @Test
    void aLongTurnGivesEachItsOwnThreadAtOnce() {
        threadsAt(0.05);
        while (actors.stream().anyMatch(actor -> !Objects.equals(threadOf(actor), threadOf(actors.get(0))))) {
            Thread.yield();
        }
        actors.get(2).post(() -> {
            for (long began = System.nanoTime(); System.nanoTime() - began < 2 * SideThread.LONG_PASS_NANOS; ) {
                Thread.onSpinWait();
            }
        });
        while (actors.stream().map(SideThreadTest::threadOf).distinct().count() < actors.size()) {
            Thread.yield();
        }
        assertThat(threadsAt(0.05)).isEqualTo(1);
    }

    @Test
    void tasksRunInOrderAndOnOneThreadAtATimeWhileActorsMove() {
        var random = new SplittableRandom(1);
        int[] posted = new int[actors.size()];
        int[] run = new int[actors.size()];
        for (int step = 0; step < 50_000; step++) {
            int number = random.nextInt(actors.size());
            ActorRunner actor = actors.get(number);
            int expected = posted[number]++;
            actor.post(() -> {
                actor.checkThread();
                run[number] += run[number] == expected ? 1 : 0;
            });
            switch (random.nextInt(30)) {
                case 0 -> actor.askForOwnThread();
                case 1 -> actor.askToMove(actors.get(random.nextInt(actors.size())).wanted());
                case 2 -> assertThat(threadOf(actor)).as("no wake-up is lost").isNotNull();
                default -> {}
            }
        }
        actors.forEach(SideThreadTest::threadOf);
        assertThat(run).isEqualTo(posted);
    }

    private long threadsAt(double share) {
        Sharing.regroup(actors.stream().map(actor -> new Load(actor, share)).toList());
        return actors.stream().map(ActorRunner::wanted).distinct().count();
    }

    private static Thread threadOf(ActorRunner actor) {
        return CompletableFuture.supplyAsync(Thread::currentThread, actor::post).join();
    }
}
