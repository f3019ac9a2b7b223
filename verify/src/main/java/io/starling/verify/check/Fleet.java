package io.starling.verify.check;

import com.google.protobuf.MessageOrBuilder;
import com.google.protobuf.TextFormat;
import io.starling.api.v1.Answer;
import io.starling.api.v1.GetReply;
import io.starling.api.v1.Member;
import io.starling.api.v1.Query;
import io.starling.api.v1.StoredObject;
import io.starling.verify.history.Event;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Every object's life, against which an answer is judged by a full scan. */
final class Fleet {
    /** How much of a member must be current. A standing query need not hear of every change. */
    enum Detail {
        PRESENCE,
        PLACE,
        /** Its place, tags and marks, and the values that the query includes. */
        LABELS,
        EVERYTHING
    }

    private final Findings findings;
    private final Map<String, Life> lives = new LinkedHashMap<>();

    Fleet(Findings findings) {
        this.findings = findings;
    }

    Life life(String id) {
        return lives.computeIfAbsent(id, key -> new Life(id, findings));
    }

    Iterable<Life> lives() {
        return lives.values();
    }

    void replay(Times times) {
        lives.values().forEach(life -> life.replay(times));
    }

    void checkAnswer(Event event, Query query, Answer answer, Function<Member, Detail> detail) {
        if (query.getCount()) {
            checkCount(event, query, answer);
        } else {
            checkMembers(event, query, answer, detail);
        }
    }

    /** An object that is in doubt, or within a millimetre of the edge, may count or not. */
    private void checkCount(Event event, Query query, Answer answer) {
        findings.count("counts");
        long snapshot = answer.getSnapshot();
        var question = new Question(query, List.of(), "");
        int least = 0;
        int most = 0;
        for (Life life : lives.values()) {
            List<State> states = life.at(snapshot).possibleAt(snapshot);
            least += states.stream().allMatch(state -> question.mustHold(life.id, state, snapshot)) ? 1 : 0;
            most += states.stream().anyMatch(state -> question.mayHold(life.id, state, snapshot)) ? 1 : 0;
        }
        if (!answer.hasCount()
                || answer.getMembersCount() > 0
                || answer.getCount() < least
                || answer.getCount() > most) {
            String expected = least + " to " + most;
            findings.add(
                    Violation.WRONG_COUNT,
                    event,
                    () -> text(answer) + " for " + text(query) + "; expected " + expected);
        }
    }

    private void checkMembers(Event event, Query query, Answer answer, Function<Member, Detail> detail) {
        long snapshot = answer.getSnapshot();
        List<Member> members = answer.getMembersList();
        if (query.getNearest().hasRoad()) {
            findings.count("results by road");
        }
        if (query.hasIds()) {
            findings.count("results by id");
        }
        Supplier<String> where =
                () -> " at snapshot " + snapshot + " of " + text(query) + " with " + members.size() + " members";
        Map<String, Member> byId = new HashMap<>();
        for (Member member : members) {
            life(member.getId());
            if (byId.put(member.getId(), member) != null) {
                findings.add(Violation.DOUBLED, event, () -> member.getId() + where.get());
            }
        }
        if (query.hasNearest() && members.size() > query.getNearest().getK()) {
            findings.add(Violation.EXTRA, event, () -> "more than k" + where.get());
        }
        var question = new Question(query, members, answer.getMap());
        if (!question.fitsItsMap(answer.getOffRoad())) {
            findings.add(
                    Violation.WRONG_MEMBER,
                    event,
                    () -> "the map '" + answer.getMap() + "', with offRoad " + answer.getOffRoad() + "," + where.get());
            return;
        }
        for (Life life : lives.values()) {
            Member member = byId.get(life.id);
            Life.Span span = life.at(snapshot);
            Predicate<State> fits = member == null
                    ? state -> !question.mustHold(life.id, state, snapshot)
                    : state -> question.mayHold(life.id, state, snapshot)
                            && shows(member, state, question, detail.apply(member));
            if (!isExplained(event, life, span, snapshot, fits)) {
                boolean belongs = question.mayHold(life.id, span.state.at(snapshot), snapshot);
                findings.add(
                        classify(life, span.state, member, belongs),
                        event,
                        () -> life.id
                                + where.get()
                                + (question.hasCentre() ? "; true distance " + question.meters(span.state) : "")
                                + contrast(life, span, member));
            }
        }
    }

    /** The member must show a report that was its object's newest at some snapshot in the range. */
    void checkWasTrue(Event event, Member member, long from, long to) {
        Life life = life(member.getId());
        Operation report = life.report(version(member));
        long applied = report != null && report.write.hasFixTime() ? report.appliedAt() : member.getReported();
        if (applied == 0) {
            return; // The run ended before that report had its outcome.
        }
        Life.Span span = life.at(applied);
        if (life.at(from).state.version().isAbove(version(member))
                || applied > to
                || !span.state.version().equals(version(member))
                || !isAt(member, span.state)) {
            findings.add(
                    classify(life, life.at(from).state, member, true),
                    event,
                    () -> life.id + " from snapshot " + from + " to " + to + contrast(life, life.at(from), member));
        }
    }

    void checkLookup(Event event, String id, GetReply reply) {
        long snapshot = reply.getSnapshot();
        Life life = life(id);
        Life.Span span = life.at(snapshot);
        Member member = reply.hasObject() ? asMember(reply.getObject()) : null;
        Predicate<State> fits = member == null
                ? state -> !state.mustExistAt(snapshot)
                : state -> state.mayExistAt(snapshot)
                        && isAt(member, state)
                        && isCurrent(member, state)
                        && state.fields().areThoseOf(reply.getObject())
                        && state.holders().equals(reply.getObject().getMarkHoldersMap());
        if (!isExplained(event, life, span, snapshot, fits)) {
            findings.add(
                    classify(life, span.state, member, span.state.mayExistAt(snapshot)),
                    event,
                    () -> id + " at snapshot " + snapshot + contrast(life, span, member));
        }
    }

    private boolean isExplained(Event event, Life life, Life.Span span, long snapshot, Predicate<State> fits) {
        boolean known = fits.test(span.state.at(snapshot));
        if (span.doubts.isEmpty()) {
            return known;
        }
        boolean doubted = span.doubts.stream().map(state -> state.at(snapshot)).anyMatch(fits);
        if (known != doubted) {
            if (known) {
                span.stillKnownAt = Math.max(span.stillKnownAt, snapshot);
            } else {
                span.goneBy = Math.min(span.goneBy, snapshot);
            }
            if (span.goneBy <= span.stillKnownAt) {
                findings.add(
                        Violation.UNKNOWN_BOTH_WAYS,
                        event,
                        () -> life.id + ": one of " + span.doubts + " had applied by " + span.goneBy + ", and none at "
                                + span.stillKnownAt);
            } else if (span.goneBy != Long.MAX_VALUE
                    && span.doubted.stream().noneMatch(attempt -> attempt.mayApplyAt(span.stillKnownAt + 1))) {
                findings.add(
                        Violation.APPLIED_TOO_LATE,
                        event,
                        () -> life.id + ": one of " + span.doubted + " applied after " + span.stillKnownAt);
            }
        }
        return known || doubted;
    }

    private static boolean shows(Member member, State state, Question question, Detail detail) {
        return detail == Detail.PRESENCE
                || (isAt(member, state)
                        && question.isRightDistance(member, state)
                        && (detail == Detail.PLACE || question.hasIncludedValues(member, state))
                        && (detail == Detail.PLACE
                                || (detail == Detail.LABELS ? hasLabels(member, state) : isCurrent(member, state))));
    }

    private static boolean isAt(Member member, State state) {
        return member.getLonE7() == state.point().lonE7()
                && member.getLatE7() == state.point().latE7();
    }

    private static boolean isCurrent(Member member, State state) {
        return version(member).equals(state.version())
                && (member.getReported() == state.taken()
                        || (!state.dated() && state.report().hasFixTime()))
                && hasLabels(member, state);
    }

    private static boolean hasLabels(Member member, State state) {
        return Set.copyOf(member.getTagsList()).equals(state.tags())
                && Set.copyOf(member.getMarksList()).equals(state.marks().keySet());
    }

    private static Violation classify(Life life, State state, @Nullable Member member, boolean belongs) {
        if (member == null) {
            return Violation.MISSING;
        }
        Operation report = life.report(version(member));
        if (report == null || report.wasRefused()) {
            return Violation.REFUSED_BUT_APPLIED;
        }
        if (state.version().isAbove(report.version)) {
            return Violation.LOST_WRITE;
        }
        return belongs ? Violation.WRONG_MEMBER : Violation.EXTRA;
    }

    private static String contrast(Life life, Life.Span span, @Nullable Member member) {
        return "\n    expected " + span.state + (span.doubts.isEmpty() ? "" : " or " + span.doubts)
                + "\n    from     " + life.report(span.state.version())
                + (member == null
                        ? ""
                        : "\n    got      " + text(member) + "\n    from     " + life.report(version(member)));
    }

    static Version version(Member member) {
        return new Version(member.getEpoch(), member.getSeq());
    }

    static Member asMember(StoredObject object) {
        return Member.newBuilder()
                .setId(object.getId())
                .setEpoch(object.getEpoch())
                .setSeq(object.getSeq())
                .setLonE7(object.getLonE7())
                .setLatE7(object.getLatE7())
                .setReported(object.hasFixTime() ? object.getFixTime() * 1000 : object.getReported())
                .addAllTags(object.getTagsList())
                .addAllMarks(object.getMarksList())
                .build();
    }

    private static String text(MessageOrBuilder message) {
        return TextFormat.printer().emittingSingleLine(true).printToString(message);
    }
}
