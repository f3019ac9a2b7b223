package io.starling.verify.check;

import io.starling.api.v1.Answer;
import io.starling.api.v1.Include;
import io.starling.api.v1.Member;
import io.starling.api.v1.Query;
import java.util.Collection;
import java.util.List;

/**
 * A result as its reader has it.
 *
 * @param members read only for a nearest query, whose reach they give
 * @param idsOnly whether it tells only who is in it, or how many are
 */
record Shown(Query query, long snapshot, List<Member> members, String map, boolean idsOnly) {
    static Shown of(Query query, Answer answer, boolean moves) {
        return new Shown(
                query,
                answer.getSnapshot(),
                answer.getMembersList(),
                answer.getMap(),
                query.getCount() || !(moves || query.hasNearest() || query.hasIds()));
    }

    /** Whether it would be another result for certain, had this object one of those states. */
    boolean differsInAny(String id, State state, Collection<State> others) {
        var question = new Question(query, members, map);
        boolean isListed = members.stream().anyMatch(member -> member.getId().equals(id));
        if (query.hasNearest() ? isListed : question.mustHold(id, state, snapshot)) {
            return others.stream()
                    .anyMatch(other -> !question.mayHold(id, other, snapshot)
                            || (!idsOnly && !looksAlike(question, state, other)));
        }
        return (query.hasNearest() || !question.mayHold(id, state, snapshot))
                && others.stream().anyMatch(other -> question.mustHold(id, other, snapshot));
    }

    /** A report that changes nothing but its seq and its time is no change. */
    private boolean looksAlike(Question question, State one, State other) {
        List<Include> asked = query.getIncludeList();
        return one.point().equals(other.point())
                && one.tags().equals(other.tags())
                && one.marks().keySet().equals(other.marks().keySet())
                && (!asked.contains(Include.FIELDS)
                        || one.fields().values().equals(other.fields().values()))
                && (!asked.contains(Include.SPEED)
                        || one.report().getSpeed() == other.report().getSpeed())
                && (!asked.contains(Include.HEADING)
                        || one.report().getHeading() == other.report().getHeading())
                && question.isAsFar(one, other);
    }
}
