package io.starling.verify.check;

import static io.starling.api.v1.FenceEvent.Reason.EXPIRED;
import static io.starling.api.v1.FenceEvent.Reason.FENCE;
import static io.starling.api.v1.FenceEvent.Reason.FILTER;
import static io.starling.api.v1.FenceEvent.Reason.MOVED;
import static io.starling.api.v1.FenceEvent.Reason.REMOVED;
import static io.starling.api.v1.Outcome.APPLIED;
import static io.starling.api.v1.Outcome.REFUSED;
import static io.starling.api.v1.Outcome.UNKNOWN;

import io.starling.api.v1.Circle;
import io.starling.api.v1.Fence;
import io.starling.api.v1.FenceDelete;
import io.starling.api.v1.FenceEvent;
import io.starling.api.v1.FenceOp;
import io.starling.api.v1.Write;
import io.starling.client.Queries;
import io.starling.client.Writes;
import io.starling.verify.check.VerdictTest.Case;
import java.util.List;
import java.util.function.BiFunction;

/** The cases of {@link VerdictTest} that have fences. The object c passes the fence f, which holds what is free at longitude 5. */
final class FenceCases {
    private static final long SECOND = 1_000_000;
    private static final int IN = 5;
    private static final int OUT = 6;

    private FenceCases() {}

    static List<Case> all() {
        return List.of(
                wrong(
                        "an event is missing",
                        (s, bad) -> bad ? read(passed(s), enter(1, 1)) : read(passed(s), enter(1, 1), leave(2, 2))),
                wrong("a visit within one snapshot is missing", (s, bad) -> {
                    inside(s).write(update(2, OUT), APPLIED, SECOND);
                    return bad ? read(s) : read(s, enter(1, 1), leave(2, 1));
                }),
                wrong(
                        "an event is doubled",
                        (s, bad) -> bad ? read(inside(s), enter(1, 1), enter(1, 1)) : read(inside(s), enter(1, 1))),
                wrong(
                        "an event is invented",
                        (s, bad) -> read(fenced(s).write(update(1, bad ? OUT : IN), APPLIED, SECOND), enter(1, 1))),
                wrong("a leave comes before its enter", (s, bad) -> {
                    inside(s).write(update(2, OUT), APPLIED, SECOND);
                    return bad ? read(s, leave(2, 1), enter(1, 1)) : read(s, enter(1, 1), leave(2, 1));
                }),
                wrong(
                        "a refused report makes an event",
                        (s, bad) -> read(fenced(s).write(update(1, IN), bad ? REFUSED : UNKNOWN, 0), enter(1, 1))),
                wrong("a report of unknown fate passes one fence and not another", (s, bad) -> {
                    fenced(s).fence(put("g"), 40).write(update(1, IN), UNKNOWN, 0);
                    return bad ? read(s, enter(1, 1)) : read(s);
                }),
                wrong(
                        "a leave names another visit",
                        (s, bad) -> read(passed(s), enter(1, 1), leave(2, 2).setEntered(bad ? 999 : 1000))),
                wrong(
                        "an event lacks its fix time",
                        (s, bad) -> read(
                                fenced(s).write(update(1, IN).setFixTime(700), APPLIED, SECOND),
                                enter(1, 1).setTime(bad ? 1000 : 700))),
                wrong(
                        "a visit ends before it began",
                        (s, bad) -> read(
                                inside(s).write(update(2, OUT).setFixTime(700), APPLIED, 2 * SECOND),
                                enter(1, 1),
                                leave(2, 2).setTime(bad ? 700 : 1000))),
                wrong(
                        "a removal passes for a move",
                        (s, bad) -> read(
                                inside(s).write(Writes.remove("c", 2), APPLIED, 2 * SECOND),
                                enter(1, 1),
                                leaveInPlace(2, 2, bad ? MOVED : REMOVED))),
                wrong("late tags make no event", (s, bad) -> {
                    inside(s)
                            .write(update(3, IN).clearTags(), APPLIED, 2 * SECOND)
                            .superseded(update(2, OUT).setTags(Writes.tags("busy")), 0, 3, 3 * SECOND);
                    return bad ? read(s, enter(1, 1)) : read(s, enter(1, 1), leaveInPlace(3, 3, FILTER));
                }),
                wrong(
                        "a visit expires early",
                        (s, bad) -> read(expiringAt3(s), enter(1, 1), leaveInPlace(1, bad ? 2 : 3, EXPIRED))),
                wrong(
                        "a visit outlasts its report by more than the downtime",
                        (s, bad) -> read(
                                expiringAt3(s)
                                        .down(2 * SECOND, 4 * SECOND)
                                        .write(update(2, IN), APPLIED, 5 * SECOND - (bad ? 0 : 1)),
                                enter(1, 1))),
                wrong(
                        "a visit expires early beside a clock gap",
                        (s, bad) -> read(fixedInAGap(s), enter(1, 1), leaveInPlace(1, bad ? 2 : 3, EXPIRED))),
                wrong(
                        "a visit never expires beside a clock gap",
                        (s, bad) -> read(
                                fixedInAGap(s).write(update(2, IN), APPLIED, (bad ? 5 : 2) * SECOND), enter(1, 1))),
                wrong(
                        "a fix of unknown fate expires early",
                        (s, bad) -> read(
                                fenced(s).write(fixedAt(700), UNKNOWN, 0),
                                enter(1, 1).setTime(700),
                                leaveInPlace(1, bad ? 2 : 3, EXPIRED).setEntered(700))),
                wrong(
                        "a fix of unknown fate never expires",
                        (s, bad) -> read(
                                fenced(s)
                                        .write(fixedAt(700), UNKNOWN, 0)
                                        .write(update(2, IN), APPLIED, (bad ? 5 : 2) * SECOND),
                                enter(1, 1).setTime(700))),
                new Case(
                        "a list of members is old",
                        Violation.MISSED_OWN_WRITE,
                        (s, bad) -> read(passed(s), enter(1, 1), leave(2, 2))
                                .visitors("f", bad ? 30 : 2 * SECOND, List.of())),
                wrong("a new fence overlooks who is there", (s, bad) -> {
                    s.write(update(1, IN), APPLIED, 25);
                    fenced(s).write(update(2, OUT), APPLIED, 2 * SECOND);
                    return bad ? read(s) : read(s, enter(1, 1).setReason(FENCE), leave(2, 2));
                }),
                wrong("a deleted fence goes on", (s, bad) -> {
                    inside(s).fence(delete("f"), 2 * SECOND).write(update(2, OUT), APPLIED, 3 * SECOND);
                    return read(s, enter(1, 1), bad ? leave(2, 3) : leaveInPlace(1, 3, FENCE));
                }),
                wrong("a deleted fence's leave comes after late tags that differ", (s, bad) -> {
                    var late = update(2, OUT).setTags(bad ? Writes.tags("free", "van") : Writes.tags("free"));
                    inside(s)
                            .write(update(3, IN).clearTags(), APPLIED, 2 * SECOND)
                            .fence(delete("f"), 3 * SECOND)
                            .superseded(late, 0, 3, 3 * SECOND);
                    return read(s, enter(1, 1), leaveInPlace(3, 4, FENCE));
                }),
                wrong(
                        "late tags that the client may have sent twice explain a leave after the fence's end",
                        (s, bad) -> {
                            inside(s)
                                    .write(update(3, IN).clearTags(), APPLIED, 2 * SECOND)
                                    .fence(delete("f"), 3 * SECOND)
                                    .superseded(update(2, OUT).setTags(Writes.tags("free", "van")), 0, 3, 3 * SECOND);
                            return read(bad ? s : s.byClient(), enter(1, 1), leaveInPlace(3, 4, FENCE));
                        }),
                wrong("late tags that the client may have sent twice act after their reply", (s, bad) -> {
                    inside(s)
                            .write(update(3, IN).clearTags(), APPLIED, 2 * SECOND)
                            .superseded(update(2, OUT).setTags(Writes.tags("busy")), 0, 3, 4 * SECOND)
                            .byClient();
                    return read(s, enter(1, 1), leaveInPlace(3, bad ? 5 : 3, FILTER));
                }),
                wrong("a late write that changes nothing explains a leave at a later snapshot", (s, bad) -> {
                    FenceOp.Builder allEdge = put("f");
                    allEdge.getPutBuilder().getCircleBuilder().setMeters(0.0005);
                    s.fence(allEdge, 30)
                            .write(update(1, IN), APPLIED, SECOND)
                            .write(update(3, IN).clearTags(), APPLIED, 2 * SECOND)
                            .superseded(update(2, OUT), 0, 3, 3 * SECOND);
                    return read(s, enter(1, 1), leaveInPlace(3, bad ? 4 : 3, MOVED));
                }),
                new Case(
                        "an event comes after its progress",
                        Violation.EVENTS_OUT_OF_ORDER,
                        (s, bad) -> read(inside(s).read("one", SECOND - (bad ? 0 : 1), List.of()), enter(1, 1))),
                new Case(
                        "a reader gets an event again when it resumes",
                        Violation.READERS_DIFFER,
                        (s, bad) -> read(passed(s), enter(1, 1), leave(2, 2))
                                .read("two", 0, List.of(enter(1, 1)))
                                .read("two", 0, List.of(bad ? enter(1, 1) : leave(2, 2)))),
                new Case(
                        "a later reader finds an event gone",
                        Violation.READERS_DIFFER,
                        (s, bad) -> read(passed(s), enter(1, 1), leave(2, 2))
                                .read("two", bad ? 2 * SECOND : SECOND, List.of(enter(1, 1)))),
                new Case("a queue is in another order than its events", Violation.WRONG_VISITORS, (s, bad) -> {
                    var first = enter(1, 1);
                    var second = enter(1, 1).setId("d");
                    return read(inside(s).write(update(1, IN).setId("d"), APPLIED, SECOND), first, second)
                            .visitors("f", SECOND, bad ? List.of(second, first) : List.of(first, second));
                }));
    }

    private static Case wrong(String name, BiFunction<Script, Boolean, Script> story) {
        return new Case(name, Violation.WRONG_EVENTS, story);
    }

    private static Script fenced(Script script) {
        return script.fence(put("f"), 30);
    }

    /** The reply is late, so that the next write can be in the same snapshot. */
    private static Script inside(Script script) {
        return fenced(script).write(update(1, IN), APPLIED, SECOND).answeredAfter(5);
    }

    private static Script passed(Script script) {
        return inside(script).write(update(2, OUT), APPLIED, 2 * SECOND);
    }

    private static Script expiringAt3(Script script) {
        return fenced(script).write(update(1, IN).setTtlSeconds(2), APPLIED, SECOND);
    }

    private static Script fixedInAGap(Script script) {
        return fenced(script).gap(SECOND, -60 * SECOND).write(fixedAt(1000), APPLIED, SECOND);
    }

    private static Write.Builder fixedAt(long millis) {
        return update(1, IN).setFixTime(millis).setTtlSeconds(2);
    }

    private static Script read(Script script, FenceEvent.Builder... events) {
        return script.read("one", 9 * SECOND, List.of(events));
    }

    private static FenceOp.Builder put(String name) {
        return FenceOp.newBuilder()
                .setPut(Fence.newBuilder()
                        .setName(name)
                        .setCircle(Circle.newBuilder().setLon(IN).setMeters(1000))
                        .setFilter(Queries.having("free")));
    }

    private static FenceOp.Builder delete(String name) {
        return FenceOp.newBuilder().setDelete(FenceDelete.newBuilder().setName(name));
    }

    private static Write.Builder update(long seq, int lon) {
        return Writes.update("c", seq, lon, 0).setTags(Writes.tags("free"));
    }

    private static FenceEvent.Builder enter(long seq, long second) {
        return FenceEvent.newBuilder()
                .setId("c")
                .setFence("f")
                .setSeq(seq)
                .setLonE7(IN * 10_000_000)
                .setSnapshot(second * SECOND)
                .setTime(second * 1000);
    }

    /** Of a visit that began in the first second. */
    private static FenceEvent.Builder leaveInPlace(long seq, long second, FenceEvent.Reason reason) {
        return enter(seq, second)
                .setKind(FenceEvent.Kind.LEAVE)
                .setReason(reason)
                .setEntered(1000);
    }

    private static FenceEvent.Builder leave(long seq, long second) {
        return leaveInPlace(seq, second, MOVED).setLonE7(OUT * 10_000_000);
    }
}
