package io.starling.cluster.scopes;

import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.Members;
import io.starling.api.v1.Answer;
import io.starling.api.v1.Member;
import io.starling.api.v1.Nearest;
import io.starling.api.v1.Query;
import io.starling.cluster.port.Answers;
import io.starling.model.geo.Sphere;
import java.lang.management.ManagementFactory;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

class GuessTest {
    private static final int K = 900;

    /** An answer that is kept parsed gives itself away by being encoded when it is read. */
    @Test
    void anAnswerThatIsRankedAnewWaitsEncodedAndIsChargedSo() {
        rankedAnew().next(); // Loads the classes.
        Answers answers = rankedAnew();
        var threads = (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();

        long before = threads.getCurrentThreadAllocatedBytes();
        int bytes = answers.next().size();
        long allocated = threads.getCurrentThreadAllocatedBytes() - before;

        assertThat(allocated).isLessThan(bytes / 2);
        assertThat(answers.heldBytes()).isGreaterThanOrEqualTo(bytes);
        assertThat(rankedAnew().decoded().getMembersCount()).isEqualTo(K);
    }

    @Test
    void itComesInPartsThatAnyClientTakes() {
        List<String> tags = Collections.nCopies(64, "x".repeat(128));

        assertThat(rankedAnew(tags)).toIterable().allMatch(part -> part.size() < 1 << 20);
        assertThat(rankedAnew(tags).decoded().getMembersList()).hasSize(K).isSortedAccordingTo(Members.RANK);
    }

    @Test
    void itTurnsStaleAsSoonAsItsCentreWould() {
        assertThat(rankedAnew().decoded().getMissingMs()).isEqualTo(300);
    }

    private static Answers rankedAnew() {
        return rankedAnew(List.of());
    }

    private static Answers rankedAnew(List<String> tags) {
        var guess = new Guess(Query.newBuilder()
                .setNearest(Nearest.newBuilder().setOf("van").setK(K))
                .build());
        guess.moveTo(sighting(0));
        guess.widen(1, 1);
        var found = Answer.newBuilder().setMissingMs(10);
        for (int i = 1; i <= guess.forMembers().getNearest().getK(); i++) {
            found.addMembersBuilder()
                    .addAllTags(tags)
                    .setId("car-" + i)
                    .setLonE7(1000 * i)
                    .setMeters(Sphere.meters(0, 0, 1000 * i, 0));
        }
        var parts = List.of(found.build().toByteString());
        return guess.correct(sighting(10), Answers.of(parts.get(0).size() / 2, parts.iterator()))
                .orElseThrow();
    }

    private static Answer sighting(int lonE7) {
        return Answer.newBuilder()
                .setMissingMs(300)
                .addMembers(Member.newBuilder().setId("van").setLonE7(lonE7))
                .build();
    }
}
