package io.starling.cluster.queries;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Query;
import io.starling.cluster.queries.mirrors.MirrorLimits;
import io.starling.model.geo.Degrees;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A tag comes and goes among faults, so that small mirrors open and close. {@code -Dseed=N} and {@code -Dseeds=N} run other seeds. */
final class MirrorFaultsTest {
    private static final int NAMES = 40;
    private static final double[] SHARES = {0, 0, 0.01, 0.03, 0.1, 0.9};

    private final Callers callers = new Callers();
    private int sourcesStarted;

    static LongStream seeds() {
        long first = Long.getLong("seed", 1);
        return LongStream.range(first, first + Long.getLong("seeds", 24));
    }

    @ParameterizedTest(name = "seed {0}")
    @MethodSource("seeds")
    void answersStayExact(long seed) {
        Rig rig = Rig.withMirrors(seed, 80, new MirrorLimits(0, seed % 4 < 2 ? 10_000 : 1 << 20));
        if (seed % 3 != 0) {
            rig.withTwins();
        }
        rig.town.reuseShare = 0.05;
        rig.world.network().tap((from, to, message) -> {
            sourcesStarted += Installs.in(message).stream().anyMatch(seen -> !seen.install().nearest) ? 1 : 0;
            return message;
        });
        CheckingSubscriber subscriber = new CheckingSubscriber(rig, seed % 2 == 0);
        churn(rig, subscriber, 100);
        for (int round = 0; round < 14; round++) {
            String host = rig.anyHost();
            rig.town.oddShare = SHARES[rig.random.nextInt(SHARES.length)];
            switch (rig.random.nextInt(9)) {
                case 0 -> rig.restart(host);
                case 1 -> rig.world.node(host).pause();
                case 2 -> rig.world.network().hold(host, Rig.GATEWAY);
                case 3 -> rig.world.network().hold(Rig.LEDGER, host);
                case 4 -> rig.world.network().cut(Rig.GATEWAY, host);
                case 5 -> subscriber.backlogBytes = 1 << 30;
                case 6 -> rig.shuffleShares();
                case 7 -> rig.strain(host, 10);
                default -> rig.cutDelayNanos = rig.cutDelayNanos == 0 ? millis(15) : rig.cutDelayNanos;
            }
            rig.changeMap();
            churn(rig, subscriber, rig.random.nextInt(20, 160));
            rig.world.node(host).resume();
            rig.world.network().heal();
            subscriber.backlogBytes = 0;
        }
        assertThat(rig.world.runUntil(
                        () -> rig.settled() && subscriber.allFresh() && callers.outcomes.size() == callers.asked,
                        millis(10_000)))
                .as("fresh again, with last progress %s", subscriber.progress)
                .isTrue();
        assertThat(callers.outcomes).contains("answered");
        assertThat(sourcesStarted).isPositive();
    }

    private void churn(Rig rig, CheckingSubscriber subscriber, int steps) {
        for (int step = 0; step < steps; step++) {
            String name = "q" + rig.random.nextInt(NAMES);
            switch (rig.random.nextInt(12)) {
                case 0 -> subscriber.unwatch(name);
                case 1 -> callers.askAll(rig, List.of(rider(rig), rider(rig)));
                case 2, 3, 4, 5 -> callers.ask(rig, rider(rig));
                default -> subscriber.watch(name, rider(rig), false, 0);
            }
            rig.world.runFor(rig.random.nextLong(millis(15)));
        }
    }

    /** Most differ only in their place, so that a new watch is often a move. */
    private static Query rider(Rig rig) {
        Query.Builder query = Query.newBuilder();
        query.getFilterBuilder().addAll("odd");
        query.getNearestBuilder()
                .setLon(Degrees.fromE7(rig.town.place()))
                .setLat(Degrees.fromE7(rig.town.place()))
                .setK(3);
        switch (rig.random.nextInt(10)) {
            case 0 -> query.getNearestBuilder().setMaxMeters(rig.random.nextInt(100, 1500));
            case 1 -> query.setAheadSeconds(10);
            case 2 -> query.getFilterBuilder().addNone("free");
            case 3 -> query.getFilterBuilder().clearAll().addAny("odd").addAny("rare");
            default -> {}
        }
        return query.build();
    }
}
