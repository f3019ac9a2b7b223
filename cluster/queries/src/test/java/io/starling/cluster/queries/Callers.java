package io.starling.cluster.queries;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.Members;
import io.starling.api.v1.Answer;
import io.starling.api.v1.Member;
import io.starling.api.v1.Nearest;
import io.starling.api.v1.Query;
import io.starling.cluster.port.Answers;
import io.starling.cluster.port.Reply;
import io.starling.model.geo.Degrees;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** Asks a rig's gateway what the tests have in common, and checks each one-shot answer against a full scan. */
final class Callers {
    static final int OBJECTS = 300;
    static final int NAMES = 24;

    /** "answered", or why not, for each one-shot query that has had its reply. */
    final List<String> outcomes = new ArrayList<>();

    int asked;

    static Query square(int westE7, int southE7, int steps) {
        return Query.newBuilder()
                .setWithin(Town.square(westE7, southE7, steps * Town.STEP_E7))
                .build();
    }

    static Query nearest(int placeE7, int k, double maxMeters) {
        Query.Builder query = nearest(placeE7, k).toBuilder();
        query.getNearestBuilder().setMaxMeters(maxMeters);
        return query.build();
    }

    static Query nearest(int placeE7, int k) {
        double degrees = Degrees.fromE7(placeE7);
        return Query.newBuilder()
                .setNearest(Nearest.newBuilder().setLon(degrees).setLat(degrees).setK(k))
                .build();
    }

    static CheckingSubscriber watchMany(Rig rig, boolean eager) {
        CheckingSubscriber subscriber = new CheckingSubscriber(rig, eager);
        for (int i = 0; i < NAMES; i++) {
            subscriber.watch("q" + i, rig.town.randomQuery(), rig.random.nextBoolean(), 0);
        }
        assertThat(rig.world.runUntil(subscriber::allFresh, millis(200))).isTrue();
        return subscriber;
    }

    void churn(Rig rig, CheckingSubscriber subscriber, int steps) {
        for (int step = 0; step < steps; step++) {
            String name = "q" + rig.random.nextInt(NAMES);
            switch (rig.random.nextInt(16)) {
                // Few enough places that queries are often equal, and often move.
                case 4, 5, 6, 7 ->
                    subscriber.watch(name, nearest(Town.STEP_E7 * rig.random.nextInt(16, 21), 4), false, 0);
                case 0 -> subscriber.unwatch(name);
                case 1, 2, 3 -> subscriber.watch(name, rig.town.randomQuery(), rig.random.nextBoolean(), 0);
                default -> ask(rig, rig.town.randomQuery());
            }
            rig.world.runFor(rig.random.nextLong(millis(20)));
        }
    }

    void ask(Rig rig, Query query) {
        long floor = rig.snapshot;
        rig.gateway.query(query, reply(parts -> check(rig, query, parts.decoded(), floor)));
    }

    /** Asks for all at one snapshot, which counts as one query. */
    void askAll(Rig rig, List<Query> queries) {
        long floor = rig.snapshot;
        rig.gateway.queryAll(queries, reply(all -> {
            List<Answer> answers = all.stream().map(Answers::decoded).toList();
            assertThat(answers)
                    .extracting(Answer::getSnapshot)
                    .containsOnly(answers.get(0).getSnapshot());
            assertThat(answers).zipSatisfy(queries, (answer, query) -> check(rig, query, answer, floor));
        }));
    }

    private <T> Reply<T> reply(Consumer<T> check) {
        asked++;
        return Reply.of(check.andThen(checked -> outcomes.add("answered")), outcomes::add);
    }

    private static void check(Rig rig, Query query, Answer answer, long floor) {
        List<Member> members = new ArrayList<>(answer.getMembersList());
        if (!query.hasNearest()) {
            members.sort(Members.RANK);
        }
        assertThat(answer.getSnapshot()).isGreaterThanOrEqualTo(floor);
        assertThat(Town.describe(members, true))
                .as("%s", query)
                .isEqualTo(rig.town.answer(query, answer.getSnapshot(), true));
    }
}
