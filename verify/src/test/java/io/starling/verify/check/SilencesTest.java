package io.starling.verify.check;

import static io.starling.api.v1.Outcome.APPLIED;
import static io.starling.verify.check.Violation.LATE_UNMARKED;
import static io.starling.verify.check.Violation.TRIED_UNMARKED;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Query;
import io.starling.api.v1.Write;
import io.starling.client.Queries;
import io.starling.client.Writes;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** A subscriber watches an empty circle. A write would put a car into it, and progress keeps calling the circle fresh. */
@ParameterizedClass(name = "level {0}")
@ValueSource(ints = {6, 7})
record SilencesTest(int level) {
    private static final Query.Builder CIRCLE = Queries.circle(0, 0, 100);
    private static final Write.Builder CAR = Writes.update("car", 1, 0, 0);

    @Test
    void aSubscriberWhoHearsIsWarnedOfACallWithin500Ms() {
        assertThat(violations(hear(call(warm(), 900).sleep(30).ping(1), 5, 90))).isEmpty();
        assertThat(violations(hear(call(warm(), 900).sleep(30).ping(1), 5, 96))).containsOnly(TRIED_UNMARKED);
    }

    @Test
    void oneWhoHearsNothingTrustsItsLastPong() {
        assertThat(violations(hear(hear(call(warm(), 427).sleep(30).ping(1), 1, 160), 1, 336)))
                .isEmpty();
    }

    @Test
    void butThatPongCoversWhatHadReachedAGateway() {
        Script script =
                warm().write(CAR, APPLIED, 30).answeredAfter(427).sleep(30).ping(1);

        assertThat(violations(hear(hear(script, 1, 160), 1, 336))).containsOnly(LATE_UNMARKED);
    }

    @Test
    void andWhatAGatewayHadRefused() {
        Script script = warm().refused(CAR, "busy").sleep(30).ping(1);

        assertThat(violations(hear(hear(script, 1, 160), 1, 336))).containsOnly(TRIED_UNMARKED);
    }

    @Test
    void aStallThatSilencesAStreamCountsOnce() {
        Script script = call(warm(), 2000).sleep(300).progress(20, 0).ping(1);

        assertThat(violations(hear(script.stall(200), 4, 70))).containsOnly(TRIED_UNMARKED);
    }

    @Test
    void noSilenceExcusesTheAnswerToALaterPing() {
        assertThat(violations(hear(warm().refused(CAR, "busy").sleep(501).ping(1), 1, 400)))
                .containsOnly(TRIED_UNMARKED);
        assertThat(violations(hear(call(warm(), 2000).sleep(501).ping(1), 1, 400)))
                .containsOnly(TRIED_UNMARKED);
    }

    @Test
    void aClientThatDoesNotRunTellsNobody() {
        assertThat(violations(call(warm(), 2000).stall(300).sleep(490).query(CIRCLE, 20)))
                .isEmpty();
        assertThat(violations(call(warm(), 2000).stall(300).sleep(510).query(CIRCLE, 20)))
                .containsOnly(TRIED_UNMARKED);
    }

    @Test
    void norDoesOneThatHasYetToGetThrough() {
        assertThat(violations(call(cold(), 900).sleep(800).query(CIRCLE, 20))).isEmpty();
        assertThat(violations(call(warm(), 900).sleep(800).query(CIRCLE, 20))).containsOnly(TRIED_UNMARKED);
    }

    @Test
    void itsOwnQueriesAreStaleAllTheSame() {
        assertThat(violations(call(cold(), 900).stall(510).glance(CIRCLE, 20))).containsOnly(TRIED_UNMARKED);
    }

    private Script cold() {
        return new Script()
                .atLevel(level)
                .write(Writes.update("far", 1, 9, 9), APPLIED, 10)
                .watch(CIRCLE, true)
                .result(10);
    }

    private Script warm() {
        return cold().write(Writes.update("far", 2, 9, 9), APPLIED, 20).byClient();
    }

    private static Script call(Script script, long answeredAfterMillis) {
        return script.write(CAR, APPLIED, 30).answeredAfter(answeredAfterMillis).byClient();
    }

    private static Script hear(Script script, int frames, long gapMillis) {
        for (int i = 0; i < frames; i++) {
            script.sleep(gapMillis - 1).progress(20, 1);
        }
        return script;
    }

    private static Set<Violation> violations(Script script) {
        return script.verdict().violations().keySet();
    }
}
