package io.starling.verify.check;

import static io.starling.api.v1.Outcome.APPLIED;
import static io.starling.verify.check.Violation.FALSE_PONG;
import static io.starling.verify.check.Violation.LATE_UNMARKED;
import static io.starling.verify.check.Violation.TRIED_UNMARKED;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Mark;
import io.starling.api.v1.Member;
import io.starling.api.v1.Query;
import io.starling.api.v1.Write;
import io.starling.client.Queries;
import io.starling.client.Writes;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Two free cars stand on the equator, a at longitude 1 and b at 5. Then writes fail, and 600 ms later a result is fresh. */
class FreshnessTest {
    private static final double METERS_PER_DEGREE = 6_371_008.8 * Math.PI / 180;
    private static final Member A = member("a", 1, 1, 10);
    private static final Member B = member("b", 1, 5, 20);

    /** The failures make the first answer late, and not the second. */
    record Case(
            String name, UnaryOperator<Script> failures, UnaryOperator<Script> changed, UnaryOperator<Script> same) {
        @Override
        public String toString() {
            return name;
        }
    }

    static List<Case> cases() {
        return List.of(
                new Case(
                        "the old place",
                        s -> s.refused(report("a", 2, 50), "busy"),
                        s -> s.query(circle(2), 20, A),
                        s -> s.query(circle(0.5), 20)),
                new Case(
                        "the new place",
                        s -> s.refused(report("b", 2, 1.5), "busy"),
                        s -> s.query(circle(2), 20, A),
                        s -> s.query(circle(1.2), 20, A)),
                new Case(
                        "a new object, and the reach of a nearest query",
                        s -> s.refused(report("c", 1, 3), "busy"),
                        s -> s.query(Queries.nearest(0, 0, 2), 20, A, B),
                        s -> s.query(Queries.nearest(0, 0, 1), 20, A)),
                new Case(
                        "a nearest query that has room",
                        s -> s.refused(report("c", 1, 170), "busy"),
                        s -> s.query(Queries.nearest(0, 0, 3), 20, A, B),
                        s -> s.query(Queries.nearest(0, 0, 2), 20, A, B)),
                new Case(
                        "a removal",
                        s -> s.refused(Writes.remove("b", 2), "busy"),
                        s -> s.count(circle(6), 20, 2),
                        s -> s.count(circle(2), 20, 1)),
                new Case(
                        "a move within an area",
                        s -> s.refused(report("a", 2, 1.5), "busy"),
                        s -> s.query(circle(2), 20, A),
                        s -> s.count(circle(2), 20, 1)),
                new Case(
                        "tags",
                        s -> s.refused(report("a", 2, 1).setTags(Writes.tags("van")), "busy"),
                        s -> s.query(circle(2).setFilter(Queries.having("van")), 20),
                        s -> s.query(circle(2).setFilter(Queries.having("bus")), 20)),
                new Case(
                        "tags that a report without any has overtaken",
                        s -> s.refused(report("b", 2, 5).setTags(Writes.tags("van")), "busy")
                                .write(Writes.update("b", 3, 1.5, 0), APPLIED, 30),
                        s -> s.query(circle(2).setFilter(Queries.having("van")), 30),
                        s -> s.query(circle(1.2).setFilter(Queries.having("van")), 30)),
                new Case(
                        "a query by id",
                        s -> s.refused(report("c", 1, 170), "busy"),
                        s -> s.query(Queries.ids("c"), 20),
                        s -> s.query(Queries.ids("d"), 20)),
                new Case(
                        "look-ahead",
                        s -> s.refused(report("c", 1, 0.05).setSpeed(50).setHeading(270), "busy"),
                        s -> s.query(circle(0.02).setAheadSeconds(100), 20),
                        s -> s.query(circle(0.02), 20)),
                new Case(
                        "a claim whose object moves on",
                        s -> s.refused(claim("b"), "busy").write(report("b", 2, 1.5), APPLIED, 30),
                        s -> s.count(unclaimed(2), 30, 2),
                        s -> s.count(unclaimed(1.2), 30, 1)),
                new Case(
                        "a release and a move, of which neither matters alone",
                        s -> s.write(claim("b"), APPLIED, 30)
                                .refused(
                                        Writes.mark(
                                                "b",
                                                Mark.newBuilder()
                                                        .addDrop("claimed")
                                                        .setKey("2/"))
                                                .toBuilder(),
                                        "busy")
                                .refused(report("b", 2, 1.5), "busy"),
                        s -> s.count(unclaimed(2), 30, 1),
                        s -> s.count(unclaimed(1.2), 30, 1)),
                new Case(
                        "a renewal",
                        s -> s.held(
                                        Writes.hold(
                                                "a", "claimed", Queries.having("free"), "1/0", Duration.ofNanos(10_000))
                                                .toBuilder(),
                                        30,
                                        40)
                                .absent("c", 35)
                                .refused(Writes.renewHeld("a", "1/0", Duration.ofNanos(10_000)).toBuilder(), "busy"),
                        s -> s.count(unclaimed(2), 41, 1),
                        s -> s.count(circle(2), 41, 1)),
                new Case(
                        "a report in doubt, which an answer shows to be missing",
                        s -> s.unknownUntil(report("a", 2, 50), 0),
                        s -> s.query(circle(2), 25, A),
                        s -> s.query(circle(0.5), 25)));
    }

    @ParameterizedTest
    @MethodSource("cases")
    void onlyAResultThatALateWriteWouldChangeIsLate(Case story) {
        assertThat(violations(
                        story.changed.apply(story.failures.apply(twoCars(7)).sleep(600))))
                .containsOnlyKeys(TRIED_UNMARKED);
        assertThat(violations(
                        story.changed.apply(story.failures.apply(twoCars(7)).sleep(400))))
                .isEmpty();
        assertThat(violations(story.same.apply(story.failures.apply(twoCars(7)).sleep(600))))
                .isEmpty();
    }

    @Test
    void atLevelSixEveryResultIsLate() {
        Script script = twoCars(6).refused(report("c", 1, 170), "busy").sleep(600);

        assertThat(violations(script.query(circle(2), 20, A))).containsOnlyKeys(TRIED_UNMARKED);
    }

    @ParameterizedTest
    @ValueSource(ints = {400, 600})
    void overtakenTagsAreLateUntilTheirRetry(int ms) {
        Write.Builder busy = report("a", 2, 1).setTags(Writes.tags("busy"));
        Script script = twoCars(7)
                .refused(busy, "busy")
                .refused(report("a", 3, 1), "busy")
                .write(Writes.update("a", 4, 1, 0), APPLIED, 30)
                .superseded(busy, 0, 4, 40)
                .sleep(ms)
                .count(circle(2).setFilter(Queries.having("free")), 45, 0)
                .superseded(report("a", 3, 1), 0, 4, 50);

        assertThat(violations(script).keySet()).isEqualTo(ms > 500 ? Set.of(TRIED_UNMARKED) : Set.of());
    }

    @Test
    void aPongPassesAWaitingWriteOnlyWithItsQueriesExcepted() {
        assertThat(violations(pingBehindAMove(true).progress(20, 1, 0).sleep(500)))
                .isEmpty();
        assertThat(violations(pingBehindAMove(false).progress(20, 1).sleep(500)))
                .isEmpty();
        assertThat(violations(pingBehindAMove(true).progress(20, 1).sleep(500))).containsOnlyKeys(LATE_UNMARKED);
    }

    @Test
    void noPongPassesAnAcknowledgedWrite() {
        Script script = twoCars(7).watch(circle(2), true).result(20, A).write(report("c", 1, 170), APPLIED, 30);

        assertThat(violations(script.ping(1).progress(20, 1))).containsOnlyKeys(FALSE_PONG);
    }

    private static Script pingBehindAMove(boolean watchesMoves) {
        return twoCars(7)
                .watch(circle(2), watchesMoves)
                .result(20, A)
                .write(report("a", 2, 1.5), APPLIED, 30)
                .answeredAfter(900)
                .ping(1);
    }

    private static Map<Violation, Long> violations(Script script) {
        return script.verdict().violations();
    }

    private static Script twoCars(int level) {
        return new Script().atLevel(level).write(report("a", 1, 1), APPLIED, 10).write(report("b", 1, 5), APPLIED, 20);
    }

    private static Write.Builder report(String id, long seq, double lon) {
        return Writes.update(id, seq, lon, 0).setTags(Writes.tags("free"));
    }

    private static Write.Builder claim(String id) {
        return Writes.claim(id, "claimed", Queries.having("free"), "1/0").toBuilder();
    }

    private static Query.Builder circle(double degrees) {
        return Queries.circle(0, 0, degrees * METERS_PER_DEGREE);
    }

    private static Query.Builder unclaimed(double degrees) {
        return circle(degrees).setFilter(Queries.having("free").addNone("claimed"));
    }

    private static Member member(String id, long seq, int lon, long reported) {
        return Member.newBuilder()
                .setId(id)
                .setSeq(seq)
                .setLonE7(lon * 10_000_000)
                .setMeters(lon * METERS_PER_DEGREE)
                .setReported(reported)
                .addTags("free")
                .build();
    }
}
