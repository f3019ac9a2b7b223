package io.starling.cluster.queries;

import static io.starling.cluster.queries.Callers.OBJECTS;
import static io.starling.cluster.queries.Callers.nearest;
import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Query;
import io.starling.cluster.env.Address;
import io.starling.cluster.tickets.Herald;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A gateway with three actors for queries. */
final class QueryActorsTest {
    private static final int ACTORS = 3;

    private final Rig rig = Rig.withActors(1, OBJECTS, 4L << 30, ACTORS);

    private enum Reason {
        OVERDUE_WRITES(rig -> rig.overdue = true),
        CUTS_WITHOUT_NEW_WRITES(rig -> rig.cutsCoverWrites = false),
        LATE_SOURCE(rig -> rig.watermarkNanos = now -> now - millis(1000)),
        NO_CUTS(rig -> rig.cutsReachGateway = false);

        @SuppressWarnings("ImmutableEnumChecker") // It holds a function.
        final Consumer<Rig> cause;

        Reason(Consumer<Rig> cause) {
            this.cause = cause;
        }
    }

    @Test
    void aStalledActorHoldsUpOnlyItsOwnStream() {
        List<CheckingSubscriber> subscribers = oneOnEachActor(rig);
        rig.world.node(Rig.GATEWAY).stall(Address.QUERIES, millis(1000));
        rig.world.runFor(millis(900));

        assertThat(subscribers.get(0).behindMicros("q")).isGreaterThan(800_000);
        assertThat(subscribers.subList(1, ACTORS)).allSatisfy(other -> {
            assertThat(other.behindMicros("q")).isLessThan(25_000);
            assertThat(other.progressesWithStaleness).isZero();
        });
    }

    @ParameterizedTest
    @EnumSource
    void everyActorTurnsStale(Reason reason) {
        List<CheckingSubscriber> subscribers = oneOnEachActor(rig);
        reason.cause.accept(rig);
        rig.world.runFor(millis(500));

        assertThat(subscribers).allMatch(subscriber -> subscriber.isStale("q"));
    }

    @Test
    void everyActorHeedsAWarning() {
        assertThat(staleAfterAWarning()).containsExactly(true, true, true);
    }

    @Test
    void oneThatMissedItWouldStayFresh() {
        rig.world
                .network()
                .tap((from, to, message) ->
                        message.hasSieve() && to.slot() == Address.slotOfQueries(2) ? null : message);
        assertThat(staleAfterAWarning()).containsExactly(true, true, false);
    }

    @Test
    void theStatusIsOfAllTogether() {
        oneOnEachActor(rig);
        rig.world.runFor(millis(300));

        assertThat(rig.status.getStreams()).isEqualTo(ACTORS);
        assertThat(rig.status.getQueries()).isEqualTo(ACTORS);
    }

    @Test
    void theirQueriesShareOneRoom() {
        Rig small = Rig.withActors(1, 10, 4 << 20, ACTORS);
        List<CheckingSubscriber> subscribers = oneOnEachActor(small);
        CheckingSubscriber first = subscribers.get(0);
        // A nearest query is let in with one part, and could overdraw the room with its later ones.
        Query inOneBox = Callers.square(0, 0, 1);
        for (int i = 0; first.withoutRoom == 0 && first.ending.isEmpty(); i++) {
            first.watch("more" + i, inOneBox, false, 0);
            small.world.runFor(i % 50 == 0 ? millis(30) : 0);
        }
        for (int i = 0; i < 100; i++) {
            subscribers.get(1).watch("more" + i, inOneBox, false, 0);
        }
        small.world.runFor(millis(100));

        assertThat(subscribers.get(1).withoutRoom).isPositive();
        assertThat(subscribers).allMatch(subscriber -> subscriber.ending.isEmpty());
    }

    @Test
    void fewOneShotQueriesStayWithTheFirstActorAndManyGoToAll() {
        Set<Integer> ordering = new TreeSet<>();
        rig.world.network().tap((from, to, message) -> {
            if (!message.getRegion().getOrders().getInstalls().isEmpty()) {
                ordering.add(Address.numberOfQueries(from.slot()));
            }
            return message;
        });
        var callers = new Callers();
        for (int i = 0; i < 100; i++) {
            callers.ask(rig, nearest(rig.town.place(), 3));
            rig.world.runFor(millis(1));
        }
        assertThat(ordering).containsExactly(0);

        for (int i = 0; i < 200; i++) {
            callers.ask(rig, nearest(rig.town.place(), 3));
        }
        rig.world.runFor(millis(200));
        assertThat(ordering).containsExactly(0, 1, 2);
        assertThat(callers.outcomes).hasSize(300).containsOnly("answered");
    }

    private List<Boolean> staleAfterAWarning() {
        List<CheckingSubscriber> subscribers = oneOnEachActor(rig);
        rig.cutsReachGateway = false;
        rig.world.runFor(millis(100));
        assertThat(subscribers).allMatch(CheckingSubscriber::allFresh);

        Herald.warnGateways(rig.world.node(Rig.GATEWAY).env(Address.AGENT));
        rig.world.runFor(millis(30));
        return subscribers.stream().map(subscriber -> subscriber.isStale("q")).toList();
    }

    private static List<CheckingSubscriber> oneOnEachActor(Rig rig) {
        List<CheckingSubscriber> subscribers = Stream.generate(() -> new CheckingSubscriber(rig, true))
                .limit(ACTORS)
                .toList();
        subscribers.forEach(subscriber -> subscriber.watch("q", nearest(rig.town.place(), 5), false, 0));
        assertThat(rig.world.runUntil(() -> subscribers.stream().allMatch(CheckingSubscriber::allFresh), millis(500)))
                .isTrue();
        return subscribers;
    }
}
