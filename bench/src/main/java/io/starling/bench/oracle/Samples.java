package io.starling.bench.oracle;

import io.starling.api.v1.Member;
import io.starling.bench.city.City;
import io.starling.bench.record.Finding;
import io.starling.bench.record.Sample;
import it.unimi.dsi.fastutil.HashCommon;
import java.util.List;

/** Turns answers into evidence. */
public final class Samples {
    private Samples() {}

    /**
     * Adds the members to a sample that has its kind, name, query and snapshot, and hands it in.
     *
     * @param moves whether it is an area that follows positions
     */
    public static void submit(
            Sample.Builder sample, boolean moves, List<Member> members, City city, Evidence evidence) {
        for (Member member : members) {
            int object = objectOf(member, city, evidence);
            if (object < 0) {
                return;
            }
            sample.addObjects(object);
            if (sample.getQuery().getNearest().hasRoad()) {
                sample.addCosts((int) Math.round(1000 * member.getRoadSeconds()));
            }
            if (moves || sample.getQuery().hasNearest()) {
                sample.addRounds((int) member.getSeq())
                        .addLonE7(member.getLonE7())
                        .addLatE7(member.getLatE7())
                        .addMeters(member.getMeters())
                        .addReported(member.getReported())
                        .addLabels(hashOf(member.getTagsList(), member.getMarksList()));
            }
        }
        evidence.answered(sample.build());
    }

    /** The order within each list does not matter. */
    static int hashOf(List<String> tags, List<String> marks) {
        int hash = 0;
        for (String tag : tags) {
            hash += HashCommon.mix(tag.hashCode());
        }
        for (String mark : marks) {
            hash += HashCommon.mix(~mark.hashCode());
        }
        return hash;
    }

    /** Returns the member's number in the fleet. If this run never sent it, reports that and returns -1. */
    static int objectOf(Member member, City city, Evidence evidence) {
        int object = city.fleet().ids().objectOf(member.getIdBytes());
        if (object >= 0
                && object < city.fleet().size()
                && member.getEpoch() == city.plan().epoch()) {
            return object;
        }
        evidence.found(
                Finding.Kind.STRANGER,
                "An answer holds '%s' with epoch %d, which this run (epoch %d) never sent. Does another client write here?"
                        .formatted(
                                member.getId(), member.getEpoch(), city.plan().epoch()));
        return -1;
    }
}
