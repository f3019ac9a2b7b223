package io.starling.verify.check;

import static io.starling.api.v1.Outcome.APPLIED;
import static io.starling.api.v1.Outcome.CONFLICT;
import static io.starling.api.v1.Outcome.DUPLICATE;
import static io.starling.api.v1.Outcome.INVALID;
import static io.starling.api.v1.Outcome.REFUSED;
import static io.starling.api.v1.Outcome.UNKNOWN;
import static io.starling.api.v1.WriteDetail.Reason.FILTER;
import static io.starling.api.v1.WriteDetail.Reason.HOLDER;
import static io.starling.verify.check.Violation.*;
import static io.starling.verify.check.Violation.TRIED_UNMARKED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Iterables;
import io.starling.api.v1.Change;
import io.starling.api.v1.ClusterStatus;
import io.starling.api.v1.Member;
import io.starling.api.v1.Query;
import io.starling.api.v1.StoredObject;
import io.starling.api.v1.Write;
import io.starling.client.Queries;
import io.starling.client.Writes;
import io.starling.verify.history.Event;
import io.starling.verify.history.HistoryFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each case is one history in two versions: a right one, which must pass, and one with a planted violation. */
class VerdictTest {
    private static final double METERS_PER_DEGREE = 6_371_008.8 * Math.PI / 180;

    // Objects stand on the equator, so a distance from 0,0 is their longitude.
    private static final Member A = member("a", 1, 1, 10);
    private static final Member B = member("b", 1, 2, 20);
    private static final Member A_MOVED = member("a", 2, 3, 30);

    record Case(String name, Violation expected, BiFunction<Script, Boolean, Script> story) {
        @Override
        public String toString() {
            return name;
        }
    }

    static List<Case> cases() {
        return List.of(
                new Case(
                        "an acknowledged move is lost",
                        LOST_WRITE,
                        (s, bad) -> moved(s).query(all(), 30, bad ? A : A_MOVED, B)),
                new Case("an acknowledged object is lost", MISSING, (s, bad) -> s.absent(bad ? "a" : "c", 20)),
                new Case(
                        "a query misses an acknowledged write",
                        MISSED_OWN_WRITE,
                        (s, bad) -> s.query(nearest(1), bad ? 10 : 20, A)),
                new Case("a neighbour is skipped", MISSING, (s, bad) -> s.query(nearest(1), 20, bad ? B : A)),
                new Case("fewer than k", MISSING, (s, bad) -> s.query(nearest(bad ? 2 : 1), 20, A)),
                new Case("more than k", EXTRA, (s, bad) -> s.query(nearest(bad ? 1 : 2), 20, A, B)),
                new Case(
                        "a member is doubled",
                        DOUBLED,
                        (s, bad) -> bad ? s.query(all(), 20, A, B, A) : s.query(all(), 20, A, B)),
                new Case(
                        "ranks are swapped",
                        WRONG_ORDER,
                        (s, bad) -> s.query(nearest(2), 20, bad ? B : A, bad ? A : B)),
                new Case(
                        "a tie goes to the higher id",
                        MISSING,
                        (s, bad) -> s.write(update("c", 1, 1), APPLIED, 30)
                                .query(nearest(1), 30, bad ? member("c", 1, 1, 30) : A)),
                new Case(
                        "a distance is 2 mm off",
                        WRONG_MEMBER,
                        (s, bad) -> s.query(
                                nearest(1),
                                20,
                                A.toBuilder()
                                        .setMeters(A.getMeters() + (bad ? 0.002 : 0))
                                        .build())),
                new Case(
                        "a circle is too wide",
                        EXTRA,
                        (s, bad) -> s.query(Queries.circle(0, 0, METERS_PER_DEGREE + (bad ? -0.002 : 0.002)), 20, A)),
                new Case(
                        "a polygon's edge is outside",
                        MISSING,
                        (s, bad) -> s.query(Queries.within(0, -1, bad ? 2 : 1.9999999, 1, 0, 1, 0, -1), 20)),
                new Case(
                        "the 180th meridian hides a neighbour",
                        MISSING,
                        (s, bad) -> s.write(update("c", 1, -179.9), APPLIED, 30)
                                .query(Queries.nearest(179.9, 0, 1, bad ? 23_000 : 22_000), 30)),
                new Case(
                        "look-ahead is ignored",
                        MISSING,
                        (s, bad) -> s.write(update("c", 1, 0.02).setSpeed(99).setHeading(270), APPLIED, 30)
                                .query(Queries.circle(0, 0, 100).setAheadSeconds(bad ? 32 : 23), 30)),
                new Case(
                        "a filter is ignored",
                        EXTRA,
                        (s, bad) -> s.query(nearest(1).setFilter(Queries.having(bad ? "van" : "free")), 20, A)),
                new Case(
                        "an object outlives its expiry",
                        EXTRA,
                        (s, bad) -> s.write(update("a", 2, 3).setTtlSeconds(1), APPLIED, 30)
                                .query(all(), bad ? 1_000_030 : 1_000_029, A_MOVED, B)),
                new Case(
                        "an object expires early",
                        MISSING,
                        (s, bad) -> s.write(update("a", 2, 3).setTtlSeconds(1), APPLIED, 30)
                                .absent("a", bad ? 1_000_029 : 1_000_030)),
                new Case(
                        "a removed object stays",
                        LOST_WRITE,
                        (s, bad) -> s.write(Writes.remove("a", 2), APPLIED, 30).query(nearest(1), 30, bad ? A : B)),
                new Case(
                        "a refused write applies",
                        REFUSED_BUT_APPLIED,
                        (s, bad) -> s.write(update("a", 2, 3), bad ? REFUSED : UNKNOWN, 0)
                                .query(all(), 30, A_MOVED, B)),
                new Case(
                        "an unknown write is shown and undone",
                        LOST_WRITE,
                        (s, bad) -> s.write(update("a", 2, 3), UNKNOWN, 0)
                                .query(all(), 30, A_MOVED, B)
                                .query(all(), 40, bad ? A : A_MOVED, B)),
                new Case(
                        "an unseen unknown write acts and is undone",
                        UNKNOWN_BOTH_WAYS,
                        (s, bad) -> s.write(update("a", 2, 3), UNKNOWN, 0)
                                .query(nearest(1), 30, bad ? B : A)
                                .query(nearest(1), 40, bad ? A : B)),
                new Case(
                        "an unknown write shows after its last snapshot",
                        Violation.APPLIED_TOO_LATE,
                        (s, bad) -> s.unknownUntil(update("a", 2, 3), bad ? 30 : 31)
                                .query(nearest(1), 30, A)
                                .query(nearest(1), 40, B)),
                new Case("unknown late tags show after their last snapshot", Violation.APPLIED_TOO_LATE, (s, bad) -> {
                    var late = update("a", 2, 3);
                    late.getTagsBuilder().addValues("busy");
                    var free = nearest(1);
                    free.getFilterBuilder().addNone("busy");
                    return s.write(update("a", 3, 1).clearTags(), APPLIED, 25)
                            .unknownUntil(late, bad ? 30 : 31)
                            .query(free, 30, member("a", 3, 1, 25))
                            .query(free, 40, B);
                }),
                new Case(
                        "a retry finds that an unknown write applied after its last snapshot",
                        Violation.APPLIED_TOO_LATE,
                        (s, bad) -> s.unknownUntil(update("a", 2, 3), bad ? 29 : 30)
                                .query(nearest(1), 40, B)
                                .write(update("a", 2, 3), DUPLICATE, 30)),
                new Case(
                        "an old epoch wins",
                        SEQUENCE_WENT_BACK,
                        (s, bad) -> s.write(update("a", 1, 3).setEpoch(bad ? 2 : 1), APPLIED, 30)
                                .write(update("a", 9, 4).setEpoch(1), APPLIED, 40)),
                new Case(
                        "superseded names an old report",
                        WRONG_OUTCOME,
                        (s, bad) -> moved(s).superseded(update("a", 0, 1), 0, bad ? 1 : 2)),
                new Case(
                        "the tags of an overtaken report are lost",
                        WRONG_MEMBER,
                        (s, bad) -> s.write(update("a", 3, 1).clearTags(), APPLIED, 30)
                                .superseded(update("a", bad ? 2 : 0, 1).setTags(Writes.tags("busy")), 0, 3, 40)
                                .query(nearest(1), 40, member("a", 3, 1, 30))),
                new Case(
                        "a late write is invalid, though it was overtaken at level 7",
                        WRONG_OUTCOME,
                        (s, bad) -> s.status(ClusterStatus.newBuilder().setLevel(6))
                                .status(ClusterStatus.newBuilder().setLevel(7))
                                .sleep(bad ? 2100 : 1900)
                                .write(update("a", 3, 1).clearTags(), APPLIED, 30)
                                .write(Writes.remove("a", 2), INVALID, 0)),
                new Case(
                        "a late write is invalid before the upgrade",
                        WRONG_OUTCOME,
                        (s, bad) -> s.write(update("a", 3, 1).clearTags(), APPLIED, 30)
                                .write(Writes.remove("a", 2), INVALID, 0)
                                .sleep(bad ? 2100 : 1900)
                                .status(ClusterStatus.newBuilder().setLevel(6))
                                .status(ClusterStatus.newBuilder().setLevel(7))),
                new Case(
                        "a late write is invalid, though it would change nothing",
                        WRONG_OUTCOME,
                        (s, bad) -> s.status(ClusterStatus.newBuilder().setLevel(6))
                                .write(update("a", 3, 1).clearTags(), APPLIED, 30)
                                .status(ClusterStatus.newBuilder().setLevel(7))
                                .write(bad ? update("a", 2, 1).clearTags() : Writes.remove("a", 2), INVALID, 0)),
                new Case(
                        "a removal under a used seq ends a claim",
                        WRONG_CLAIM,
                        (s, bad) -> s.write(claim("1/0"), APPLIED, 30)
                                .write(update("a", 5, 1).clearTags(), APPLIED, 35)
                                .write(update("a", 9, 1).clearTags(), APPLIED, 40)
                                .superseded(Writes.remove("a", 5), 0, 9, 50)
                                .write(claim("2/0"), bad ? APPLIED : CONFLICT, 60)),
                new Case(
                        "a claim outlives an overtaken removal",
                        WRONG_CLAIM,
                        (s, bad) -> s.write(claim("1/0"), APPLIED, 30)
                                .write(update("a", 3, 1), APPLIED, 40)
                                .superseded(Writes.remove("a", 2), 0, 3, 50)
                                .write(claim("2/0"), bad ? CONFLICT : APPLIED, 60)),
                new Case(
                        "another place is called a duplicate",
                        WRONG_OUTCOME,
                        (s, bad) -> s.write(update("b", 1, bad ? 3 : 2), DUPLICATE, 20)),
                new Case(
                        "a report is wrongly said to have expired",
                        WRONG_OUTCOME,
                        (s, bad) -> s.expired(update("a", 2, 1).setFixTime(0).setTtlSeconds(35e-6), bad ? 34 : 35)),
                new Case(
                        "a retry applies again",
                        RETRY_DIFFERS,
                        (s, bad) -> s.write(update("b", 1, 2), bad ? APPLIED : DUPLICATE, 20)),
                new Case(
                        "a write joins a snapshot that was shown",
                        SNAPSHOT_WENT_BACK,
                        (s, bad) -> moved(s.absent("c", bad ? 30 : 29))),
                new Case(
                        "two claims win",
                        WRONG_CLAIM,
                        (s, bad) ->
                                s.write(claim("1/0"), APPLIED, 30).write(claim("1/1"), bad ? APPLIED : CONFLICT, 40)),
                new Case(
                        "no claim wins",
                        WRONG_CLAIM,
                        (s, bad) ->
                                s.write(claim("1/0"), CONFLICT, 30).write(claim("1/1"), bad ? CONFLICT : UNKNOWN, 0)),
                new Case(
                        "a winner's retry loses",
                        RETRY_DIFFERS,
                        (s, bad) ->
                                s.write(claim("1/0"), APPLIED, 30).write(claim("1/0"), bad ? CONFLICT : APPLIED, 30)),
                new Case(
                        "an expired claim stays",
                        WRONG_CLAIM,
                        (s, bad) -> s.write(claim("1/0").setTtlSeconds(10e-6), APPLIED, 30)
                                .write(claim("2/0"), bad ? CONFLICT : APPLIED, 40)),
                new Case(
                        "an expired driver is claimed",
                        WRONG_CLAIM,
                        (s, bad) -> s.write(
                                        Writes.update("a", 9, 0, 0)
                                                .setFixTime(0)
                                                .setTtlSeconds(35e-6),
                                        APPLIED,
                                        30)
                                .write(claim("1/0"), bad ? APPLIED : CONFLICT, 40)),
                new Case(
                        "a key answers for another mark",
                        WRONG_OUTCOME,
                        (s, bad) -> s.write(claim("1/0"), APPLIED, 30)
                                .write(claim("1/0").setTtlSeconds(1), bad ? APPLIED : INVALID, bad ? 30 : 0)),
                new Case(
                        "a mark is lost",
                        WRONG_MEMBER,
                        (s, bad) -> s.write(claim("1/0"), APPLIED, 30)
                                .query(
                                        nearest(1),
                                        30,
                                        bad
                                                ? A
                                                : A.toBuilder()
                                                        .addMarks("claimed")
                                                        .build())),
                new Case("a count is too high", WRONG_COUNT, (s, bad) -> s.count(all(), 20, bad ? 3 : 2)),
                new Case(
                        "a count is too low even if a write is lost",
                        WRONG_COUNT,
                        (s, bad) -> s.write(update("a", 2, 30), UNKNOWN, 0).count(all(), 30, bad ? 0 : 1)),
                new Case(
                        "progress hides a new count",
                        WRONG_COUNT,
                        (s, bad) -> s.watch(all().setCount(true), false)
                                .change(20, Change.newBuilder().setReset(true).setCount(2))
                                .write(update("a", 2, bad ? 30 : 3), APPLIED, 30)
                                .progress(30, 0)),
                new Case(
                        "a named object is left out",
                        MISSING,
                        (s, bad) -> s.query(Queries.ids("a", bad ? "b" : "c"), 20, A)),
                new Case(
                        "an object that was not named comes",
                        EXTRA,
                        (s, bad) -> s.query(Queries.ids("a", bad ? "c" : "b"), 20, A, B)),
                new Case(
                        "progress hides a named object's move",
                        LOST_WRITE,
                        (s, bad) -> moved(s.watch(Queries.ids(bad ? "a" : "b"), false)
                                        .result(20, bad ? A : B))
                                .progress(30, 0)),
                new Case(
                        "two holders win",
                        WRONG_CLAIM,
                        (s, bad) ->
                                bad ? held(s).held(hold("1/1"), 39, 49) : held(s).conflict(hold("1/1"), 39, HOLDER)),
                new Case(
                        "a renewal does not keep others out",
                        WRONG_CLAIM,
                        (s, bad) -> held(s).held(renew("1/0"), 35, 45).held(hold("2/0"), bad ? 44 : 45, bad ? 54 : 55)),
                new Case(
                        "a claim ages during a downtime",
                        WRONG_CLAIM,
                        (s, bad) -> held(s).down(32, 2_000_032)
                                .held(hold("2/0"), bad ? 2_000_039 : 2_000_040, bad ? 2_000_049 : 2_000_050)),
                new Case(
                        "a claim outlives its time and the downtime",
                        WRONG_CLAIM,
                        (s, bad) ->
                                held(s).down(32, 2_000_032).conflict(hold("2/0"), bad ? 2_000_040 : 2_000_039, HOLDER)),
                new Case(
                        "a downtime revives a claim",
                        WRONG_CLAIM,
                        (s, bad) -> held(s).down(bad ? 40 : 39, 2_000_035).conflict(hold("2/0"), 2_000_035, HOLDER)),
                new Case(
                        "a slow write counts as a downtime",
                        WRONG_CLAIM,
                        (s, bad) -> moved(s).down(30, bad ? 250_030 : 250_031)),
                new Case(
                        "a write applies within a downtime",
                        WRONG_CLAIM,
                        (s, bad) -> moved(s).down(bad ? 29 : 30, 2_000_000)),
                new Case(
                        "a fix time is moved although the clocks agree",
                        WRONG_MEMBER,
                        (s, bad) -> s.status(ClusterStatus.newBuilder()
                                        .setSnapshot(90_000_000)
                                        .setClockGapMicros(bad ? 0 : 60_000_000))
                                .write(update("a", 2, 1).setFixTime(25_000), APPLIED, 90_000_000)
                                .query(nearest(1), 90_000_000, member("a", 2, 1, 85_000_000))),
                new Case(
                        "a fix time is not moved by the clocks' gap",
                        WRONG_MEMBER,
                        (s, bad) -> s.status(ClusterStatus.newBuilder()
                                        .setSnapshot(90_000_000)
                                        .setClockGapMicros(60_000_000))
                                .write(update("a", 2, 1).setFixTime(25_000), APPLIED, 90_000_000)
                                .query(nearest(1), 90_000_000, member("a", 2, 1, bad ? 25_000_000 : 85_000_000))),
                new Case(
                        "a lapsed claim is renewed",
                        WRONG_CLAIM,
                        (s, bad) -> held(s).held(renew("1/0"), bad ? 40 : 39, bad ? 50 : 49)),
                new Case(
                        "another's claim is renewed",
                        WRONG_CLAIM,
                        (s, bad) -> held(s).held(renew(bad ? "1/1" : "1/0"), 35, 45)),
                new Case(
                        "a renewal shortens a claim",
                        WRONG_OUTCOME,
                        (s, bad) -> held(s).held(renew("1/0").setTtlSeconds(1e-6), 35, bad ? 36 : 40)),
                new Case(
                        "a claim outlives its time while no write applies",
                        WRONG_MEMBER,
                        (s, bad) -> held(s).query(
                                        nearest(1),
                                        bad ? 40 : 39,
                                        A.toBuilder().addMarks("claimed").build())),
                new Case(
                        "an unknown renewal revives a claim",
                        WRONG_MEMBER,
                        (s, bad) -> held(s).absent("c", bad ? 40 : 39)
                                .write(renew("1/0"), UNKNOWN, 0)
                                .query(
                                        nearest(1),
                                        45,
                                        A.toBuilder().addMarks("claimed").build())),
                new Case(
                        "another's release drops a claim",
                        WRONG_MEMBER,
                        (s, bad) -> held(s).write(
                                        Writes.releaseHeld("a", "claimed", bad ? "1/1" : "1/0").toBuilder(),
                                        APPLIED,
                                        35)
                                .query(nearest(1), 35, A)),
                new Case(
                        "the client's release shows before the snapshot that it was told",
                        WRONG_MEMBER,
                        (s, bad) -> held(s).query(
                                        nearest(1),
                                        33,
                                        bad
                                                ? A
                                                : A.toBuilder()
                                                        .addMarks("claimed")
                                                        .build())
                                .write(Writes.releaseHeld("a", "claimed", "1/0").toBuilder(), APPLIED, 35)
                                .byClient()),
                new Case(
                        "a conflict has the wrong reason",
                        WRONG_OUTCOME,
                        (s, bad) -> held(s).conflict(hold("1/1"), 35, bad ? FILTER : HOLDER)),
                new Case(
                        "a lookup names another holder",
                        WRONG_MEMBER,
                        (s, bad) -> held(s).lookup(
                                        35,
                                        StoredObject.newBuilder()
                                                .setId("a")
                                                .setSeq(1)
                                                .setLonE7(A.getLonE7())
                                                .setReported(10)
                                                .addTags("free")
                                                .addMarks("claimed")
                                                .putMarkHolders("claimed", bad ? "1/1" : "1/0"))),
                new Case(
                        "progress hides a change",
                        LOST_WRITE,
                        (s, bad) ->
                                moved(s.watch(nearest(1), true).result(20, A)).progress(30, 0, bad ? 7 : 0)),
                new Case(
                        "progress hides a move",
                        LOST_WRITE,
                        (s, bad) -> moved(s.watch(all(), bad).result(20, A, B)).progress(30, 0)),
                new Case(
                        "an area starts with an old report",
                        LOST_WRITE,
                        (s, bad) -> moved(s).watch(all(), false).result(30, bad ? A : A_MOVED, B)),
                new Case(
                        "a result goes back",
                        SNAPSHOT_WENT_BACK,
                        (s, bad) -> s.watch(nearest(1), true)
                                .result(20, A)
                                .progress(25, 0)
                                .result(bad ? 24 : 25, A)),
                new Case(
                        "a reconnect goes back",
                        SNAPSHOT_WENT_BACK,
                        (s, bad) -> s.watch(nearest(1), true)
                                .result(25, A)
                                .watch(nearest(1), true)
                                .result(bad ? 24 : 25, A)),
                new Case(
                        "a stranger leaves",
                        BROKEN_STREAM,
                        (s, bad) -> moved(s.watch(nearest(1), true).result(20, A))
                                .change(
                                        30,
                                        Change.newBuilder().addLeft(bad ? 5 : 0).addEntered(B))),
                new Case(
                        "a watch is refused, and not for room",
                        BROKEN_STREAM,
                        (s, bad) -> s.refusedWatch(nearest(1), !bad)),
                new Case(
                        "a pong comes early",
                        FALSE_PONG,
                        (s, bad) -> s.watch(all(), true).ping(1).progress(bad ? 19 : 20, 1)),
                new Case(
                        "a listener is not told of a move",
                        LOST_WRITE,
                        (s, bad) -> moved(s).heard(all(), 30, bad ? A : A_MOVED, B)),
                new Case(
                        "a replaced query misses an acknowledged write",
                        MISSED_OWN_WRITE,
                        (s, bad) -> s.heard(nearest(1), bad ? 10 : 20, A)),
                new Case(
                        "a stream hides a waiting write",
                        LATE_UNMARKED,
                        (s, bad) -> moved(s).answeredAfter(900)
                                .watch(all(), true)
                                .ping(1)
                                .sleep(400)
                                .progress(20, 1)
                                .sleep(bad ? 200 : 50)),
                new Case(
                        "the client hides a late result",
                        LATE_UNMARKED,
                        (s, bad) -> moved(s).sleep(501).glance(20, !bad)),
                new Case(
                        "a refused report is hidden",
                        TRIED_UNMARKED,
                        (s, bad) -> refused(s).sleep(501).glance(20, !bad)),
                new Case(
                        "a refused report counts after 500 ms",
                        TRIED_UNMARKED,
                        (s, bad) -> refused(s).sleep(bad ? 501 : 490).glance(20, false)),
                new Case(
                        "a write counts from its first try",
                        TRIED_UNMARKED,
                        (s, bad) -> moved(refused(s).sleep(bad ? 400 : 200))
                                .sleep(200)
                                .glance(20, false)),
                new Case(
                        "a write counts for 10 s from its last try",
                        TRIED_UNMARKED,
                        (s, bad) -> refused(refused(s).sleep(9000))
                                .sleep(bad ? 9900 : 10_100)
                                .glance(20, false)),
                new Case(
                        "only a newer report replaces a refused one",
                        TRIED_UNMARKED,
                        (s, bad) -> refused(s)
                                .sleep(600)
                                .write(update("a", 3, 4), APPLIED, 30)
                                .glance(bad ? 20 : 30, false)),
                new Case(
                        "a write counts while it waits in the client",
                        TRIED_UNMARKED,
                        (s, bad) -> moved(s).answeredAfter(2000)
                                .byClient()
                                .sleep(600)
                                .glance(20, !bad)),
                new Case(
                        "an answer proves that an unknown report is missing",
                        TRIED_UNMARKED,
                        (s, bad) -> s.unknownUntil(update("a", 2, 3), 0)
                                .sleep(bad ? 600 : 400)
                                .query(nearest(1), 25, A)),
                new Case(
                        "a claim ends behind a refused renewal",
                        TRIED_UNMARKED,
                        (s, bad) -> held(s).absent("c", 35)
                                .refused(renew("1/0"), "busy")
                                .sleep(600)
                                .glance(bad ? 41 : 39, false)),
                new Case(
                        "a space's rate excuses no refusal",
                        TRIED_UNMARKED,
                        (s, bad) -> s.refused(
                                        update("c", 1, 3),
                                        bad ? "past its limit writesPerSecond" : "has reached its limit maxIds")
                                .sleep(600)
                                .glance(20, false)),
                new Case(
                        "only a lack of room excuses a write that the client has retried",
                        TRIED_UNMARKED,
                        (s, bad) -> s.retried(
                                        update("c", 1, 3),
                                        30,
                                        bad ? "past its limit writesPerSecond" : "has reached its limit maxIds")
                                .sleep(600)
                                .glance(20, false)),
                new Case(
                        "a lack of room excuses no write that may still apply",
                        TRIED_UNMARKED,
                        (s, bad) -> s.unknownUntil(update("c", 1, 3), bad ? 90 : 0, "has reached its limit maxIds")
                                .sleep(600)
                                .glance(20, false)),
                new Case(
                        "only a cut excuses a gateway",
                        TRIED_UNMARKED,
                        (s, bad) -> refused(bad ? s : s.cutOff(500)).sleep(600).glance(20, false)),
                new Case(
                        "a paused gateway's refusal counts from its waking",
                        TRIED_UNMARKED,
                        (s, bad) ->
                                refused(s.paused(3000)).sleep(bad ? 3510 : 3490).glance(20, false)),
                new Case(
                        "a cut-off gateway's pong is fresh",
                        MINORITY_ANSWERED,
                        (s, bad) -> s.watch(all(), true)
                                .result(20, A, B)
                                .cutOff(5000)
                                .sleep(bad ? 1001 : 990)
                                .ping(1)
                                .sleep(600)
                                .progress(20, 1)),
                new Case(
                        "a cut-off gateway's progress is fresh without a pong",
                        MINORITY_ANSWERED,
                        (s, bad) -> s.cutOff(5000)
                                .sleep(bad ? 1001 : 990)
                                .watch(all(), true)
                                .sleep(600)
                                .progress(20, 0)),
                new Case("a cut-off gateway goes on calling an old pong fresh", MINORITY_ANSWERED, (s, bad) -> {
                    s.watch(all(), true)
                            .result(20, A, B)
                            .ping(1)
                            .progress(20, 1)
                            .cutOff(5000);
                    return repeatProgress(s, bad ? 30 : 8, 75);
                }),
                new Case(
                        "a cut-off gateway answers",
                        MINORITY_ANSWERED,
                        (s, bad) -> s.cutOff(5000).sleep(bad ? 1001 : 990).absent("c", 20)),
                new Case(
                        "a batch has two snapshots",
                        Violation.MIXED_SNAPSHOTS,
                        (s, bad) -> s.batch(nearest(1), A, 20, bad ? 21 : 20)),
                new Case("a batch skips a neighbour", MISSING, (s, bad) -> s.batch(nearest(1), bad ? B : A, 20, 20)),
                new Case(
                        "a clock gap is made up",
                        INCONCLUSIVE,
                        (s, bad) -> s.gap(bad ? 20 : 5_000_000, 5_000_000)
                                .sleep(3000)
                                .gap(bad ? 3_000_000 : 8_000_000, 5_000_000)),
                new Case("nothing is acknowledged", INCONCLUSIVE, (s, bad) -> bad ? new Script().absent("a", 5) : s));
    }

    @ParameterizedTest
    @MethodSource({"cases", "io.starling.verify.check.FenceCases#all"})
    void passesTheRightHistoryAndCatchesThePlantedOne(Case planted) {
        Verdict right = planted.story.apply(twoObjects(), false).verdict();
        assertThat(right.violations()).as("%s", right.report()).isEmpty();
        assertThat(planted.story.apply(twoObjects(), true).verdict().violations())
                .containsKey(planted.expected);
    }

    @Test
    void everyKindOfViolationIsPlanted() {
        assertThat(Iterables.concat(cases(), FenceCases.all()))
                .map(Case::expected)
                .contains(Violation.values());
    }

    @Test
    void progressFromBeforeACutIsNoAnswerOfAMinority() {
        Script script = twoObjects().watch(all(), true).result(20, A, B).ping(1).sleep(2000);

        assertThat(script.cutOff(5000).sleep(2000).progress(20, 1).verdict().violations())
                .isEmpty();
    }

    @Test
    void heartbeatsThatAreReadSlowlyAreNoAnswersOfAMinority() {
        Script script = twoObjects().watch(all(), true).result(20, A, B).ping(1).cutOff(5000);

        assertThat(repeatProgress(script, 9, 500).verdict().violations()).isEmpty();
    }

    @ParameterizedTest(name = "every {0} ms")
    @ValueSource(ints = {50, 60, 75, 100})
    void aCutOffGatewaysHeartbeatsMayBeFreshForASecondAndNoLonger(int gapMillis) {
        Script script = twoObjects()
                .watch(all(), true)
                .result(20, A, B)
                .ping(1)
                .progress(20, 1)
                .cutOff(5000);

        assertThat(repeatProgress(script, 990 / gapMillis, gapMillis).verdict().violations())
                .isEmpty();
        assertThat(repeatProgress(script, 2, gapMillis).verdict().violations()).containsKey(MINORITY_ANSWERED);
    }

    private static Script repeatProgress(Script script, int times, long gapMillis) {
        for (int i = 0; i < times; i++) {
            script.sleep(gapMillis).progress(20, 1);
        }
        return script;
    }

    @Test
    void measuresAStaleSpell() {
        Script script =
                twoObjects().glance(20, false).glance(20, true).sleep(799).glance(30, false);
        assertThat(script.verdict().report()).anyMatch(line -> line.matches("whole run +0.00 +800 .*"));
    }

    @Test
    void aQueryThatIsNeverFreshIsStaleFromItsFirstResult() {
        Script script = twoObjects()
                .glance(0, true)
                .sleep(99)
                .glance(20, true)
                .sleep(799)
                .glance(30, true);
        assertThat(script.verdict().report()).anyMatch(line -> line.matches("whole run +0.00 +800 .*"));
    }

    @Test
    void aRecordIsReadBackWholeOrNotAtAll(@TempDir Path folder) throws IOException {
        Path file = folder.resolve("history");
        List<Event> events = moved(twoObjects()).answeredAfter(5).query(all(), 30, A_MOVED, B).events;
        try (var history = new HistoryFile(file)) {
            events.forEach(history);
        }
        List<Event> read = new ArrayList<>();
        HistoryFile.read(file, read::add);
        assertThat(read).isEqualTo(events);
        assertThatThrownBy(() -> Verdict.of(read::forEach, List.of())).hasMessageContaining("no end");

        Files.write(file, Arrays.copyOf(Files.readAllBytes(file), (int) Files.size(file) - 3));
        assertThatThrownBy(() -> HistoryFile.read(file, event -> {})).hasMessageContaining("not a whole record");
    }

    private static Script twoObjects() {
        return new Script().write(update("a", 1, 1), APPLIED, 10).write(update("b", 1, 2), APPLIED, 20);
    }

    private static Script moved(Script script) {
        return script.write(update("a", 2, 3), APPLIED, 30);
    }

    private static Script refused(Script script) {
        return script.refused(update("a", 2, 3), "busy");
    }

    private static Write.Builder update(String id, long seq, double lon) {
        return Writes.update(id, seq, lon, 0).setTags(Writes.tags("free"));
    }

    private static Write.Builder claim(String key) {
        return Writes.claim("a", "claimed", Queries.having("free"), key).toBuilder();
    }

    /** The holder 1/0 has a from snapshot 30 to 39. */
    private static Script held(Script script) {
        return script.held(hold("1/0"), 30, 40);
    }

    private static Write.Builder hold(String holder) {
        var claim = Writes.hold("a", "claimed", Queries.having("free"), holder, Duration.ofNanos(10_000)).toBuilder();
        claim.getMarkBuilder().setKey(holder);
        return claim;
    }

    private static Write.Builder renew(String holder) {
        return Writes.renewHeld("a", holder, Duration.ofNanos(10_000)).toBuilder();
    }

    private static Query.Builder nearest(int k) {
        return Queries.nearest(0, 0, k);
    }

    private static Query.Builder all() {
        return Queries.within(-9, -9, 9, -9, 9, 9, -9, 9, -9, -9);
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
