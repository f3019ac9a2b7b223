package io.starling.cluster.ledger.table;

import static io.starling.api.v1.Outcome.APPLIED;
import static io.starling.api.v1.Outcome.REFUSED;
import static io.starling.cluster.ledger.table.TestTable.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Outcome;
import io.starling.cluster.rows.GrowthLimit;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A fleet shares one long set of tags and marks, and the table has no room for a copy of it for each object. */
class FullReleasesTest {
    private static final int FLEET = 1000;
    private static final String TAGS =
            IntStream.range(0, 20).mapToObj("'%0120d'"::formatted).collect(Collectors.joining(","));

    private final TestTable table = new TestTable();
    private long ceiling;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "drop:['m0','ride-%d'] holder:'a' key:'k'",
                "drop:['m0','ride-%d'] key:'k'",
                "drop:'m0' drop_fields:'f%d' key:'k'"
            })
    void releasesWithUniqueNamesApplyWithinTheOverdraft(String release) {
        fill(1, 0);

        assertThat(markEach(release::formatted, "")).containsOnly(APPLIED);

        assertThat(table.objects()).hasSize(FLEET).allMatch(object -> object.getMarksCount() == 0);
        assertWithinTheOverdraft();
    }

    @Test
    void soDoThoseOfExpiredObjects() {
        fill(1, 1);
        table.snapshot += 2 * SECOND;

        assertThat(markEach(id -> "drop:'m0' holder:'a' key:'k'", "")).containsOnly(APPLIED);

        assertWithinTheOverdraft();
    }

    @ParameterizedTest
    @ValueSource(ints = {7, 8})
    void renewalsStayWithinItAndLeaveTheReleasesRoom(int format) {
        table.format = format;
        fill(2, 0);

        assertThat(Set.copyOf(renewEach())).isEqualTo(format == 7 ? Set.of(APPLIED, REFUSED) : Set.of(APPLIED));

        assertWithinTheOverdraft();
        assertThat(markEach(id -> "drop:'m1' holder:'a' key:'k'", "")).containsOnly(APPLIED);
    }

    @Test
    void releasesOfEverOtherSubsetsStayWithinIt() {
        fill(10, 0);

        releaseSubsets();

        assertWithinTheOverdraft();
    }

    @Test
    @ExpectedToFail(
            value = "K53: each subset of the marks needs a copy of the tags, for which there is no memory",
            withExceptions = AssertionError.class)
    void andAllApply() {
        fill(10, 0);

        assertThat(releaseSubsets()).containsOnly(APPLIED);
    }

    @Test
    void everyRenewalAppliesAndLastsAtMostASixteenthLonger() {
        fill(1, 0);

        for (int round = 0; round < 10; round++) {
            long start = table.snapshot;
            assertThat(renewEach()).containsOnly(APPLIED);

            assertThat(table.objects())
                    .allSatisfy(object -> assertThat(object.getMarkExpiresOrThrow("m0")
                                    - start
                                    - (Long.parseLong(object.getId()) + 1) * (SECOND / 100))
                            .isBetween(600 * SECOND, 600 * SECOND * 17 / 16));
            assertWithinTheOverdraft();
            table.snapshot += 190 * SECOND;
        }
    }

    @Test
    void rowsOfFormatFiveKeepTheirOutcomes() {
        table.format = 5;
        fill(1, 0);

        assertThat(renewEach()).containsOnly(APPLIED);
    }

    private void fill(int marks, int ttlSeconds) {
        String report = "id:'%d' seq:1 lon:1 lat:2 tags{values:[" + TAGS + "]}"
                + (ttlSeconds == 0 ? "" : " ttl_seconds:" + ttlSeconds);
        String claim = "id:'%d' op:MARK ttl_seconds:600 mark{holder:'a' key:'c' add:["
                + marks(IntStream.range(0, marks)) + "]}";
        for (String write : List.of(report, claim)) {
            assertThat(table.write(
                            IntStream.range(0, FLEET).mapToObj(write::formatted).toArray(String[]::new)))
                    .containsOnly(APPLIED);
        }
        ceiling = table.table.weight() + 4_000_000;
        table.limit = GrowthLimit.of(ceiling, true);
    }

    private List<Outcome> releaseSubsets() {
        return markEach(
                id -> "drop:[" + marks(BitSet.valueOf(new long[] {id + 1}).stream()) + "] holder:'a' key:'k'", "");
    }

    private List<Outcome> renewEach() {
        return markEach(id -> "renew:true holder:'a'", "ttl_seconds:600");
    }

    private List<Outcome> markEach(IntFunction<String> mark, String rest) {
        List<Outcome> outcomes = new ArrayList<>();
        for (int id = 0; id < FLEET; id++) {
            table.snapshot += SECOND / 100;
            outcomes.addAll(table.write("id:'%d' op:MARK mark{%s} %s".formatted(id, mark.apply(id), rest)));
        }
        return outcomes;
    }

    /** The key of a release that frees a mark always has room. */
    private void assertWithinTheOverdraft() {
        assertThat(table.table.weight()).isLessThan(ceiling + ceiling / 8 + (long) FLEET * Growth.weightOfKey(10));
    }

    private static String marks(IntStream numbers) {
        return numbers.mapToObj("'m%d'"::formatted).collect(Collectors.joining(","));
    }
}
