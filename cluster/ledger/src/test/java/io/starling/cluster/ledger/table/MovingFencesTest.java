package io.starling.cluster.ledger.table;

import static io.starling.api.v1.FenceEvent.Kind.ENTER;
import static io.starling.api.v1.FenceEvent.Kind.LEAVE;
import static io.starling.cluster.ledger.table.TestTable.SECOND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.starling.api.v1.Circle;
import io.starling.api.v1.Fence;
import io.starling.api.v1.FenceDelete;
import io.starling.api.v1.FenceEvent;
import io.starling.api.v1.FenceEvent.Reason;
import io.starling.api.v1.FenceOp;
import io.starling.cluster.env.Level;
import io.starling.cluster.ledger.fences.TableFences;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A fence that follows a lorry, and waits 30 s for its escort. */
class MovingFencesTest {
    private final FencedTable table = new FencedTable();
    private final Fence.Builder convoy =
            Fence.newBuilder().setName("convoy").setChannel("convoy").setLeaveAfterSeconds(30);

    private int level = Level.SEVEN;
    private long version;

    @ParameterizedTest(name = "level {0}")
    @CsvSource({"6, 19", "7, 1"})
    void anEscortThatCatchesUpInTimeNeverLeft(int atLevel, int events) {
        level = atLevel;
        for (int lon = 1; lon <= 10; lon++) {
            change(SECOND, moveTo(lon));
            table.reload();
            report("seq:%d lon:%d lat:1".formatted(lon, lon));
        }
        change(60 * SECOND);

        assertThat(table.events).hasSize(events);
    }

    @Test
    void oneThatIsLeftBehindLeavesAsOfTheFirstMove() {
        enter();
        change(100 * SECOND, moveTo(2));
        long movedMillis = table.rows.snapshot / 1000;
        change(20 * SECOND, moveTo(3));
        table.reload();

        assertThat(change(10 * SECOND - 1)).isEmpty();
        assertThat(change(1))
                .extracting(FenceEvent::getKind, FenceEvent::getReason, FenceEvent::getTime)
                .containsExactly(tuple(LEAVE, Reason.FENCE, movedMillis));
    }

    @Test
    void aFenceThatComesBackInTimeKeepsItsMember() {
        enter();
        change(SECOND, moveTo(2));
        change(29 * SECOND, moveTo(1));
        change(60 * SECOND);

        assertThat(table.events).map(FenceEvent::getKind).containsExactly(ENTER);
    }

    @Test
    void aMoveGivesASilentMemberNoFurtherTime() {
        change(SECOND, moveTo(1));
        report("seq:1 lon:1 lat:1 ttl_seconds:1");
        change(21 * SECOND, moveTo(2));

        assertThat(change(10 * SECOND - 1)).isEmpty();
        assertThat(change(1)).map(FenceEvent::getKind).containsExactly(LEAVE);
    }

    @Test
    void aMoveToAnotherChannelTakesTheWaitAlong() {
        enter();
        convoy.setChannel("trial");
        change(SECOND, moveTo(2));
        report("seq:2 lon:2 lat:1");
        change(60 * SECOND);

        assertThat(table.events).map(FenceEvent::getKind).containsExactly(ENTER, LEAVE, ENTER);
        assertThat(table.events.get(2).getSeq()).isEqualTo(1);
    }

    @Test
    void aDeletionFarAwayEndsAVisitThatBeganInItsStep() {
        report("seq:1 lon:1 lat:1");
        List<FenceEvent> events = change(SECOND, moveTo(1), moveTo(2), moveTo(3), deletion());

        assertThat(events).map(FenceEvent::getKind).containsExactly(ENTER, LEAVE);
    }

    @ParameterizedTest(name = "away for {0} s, of which {1} s were an outage")
    @CsvSource({"29, 0, false", "30, 0, true", "60, 31, false"})
    void anObjectThatMeetsBothMovesLateIsJudgedByTheirTimes(long away, long down, boolean leaves) {
        slowDownTheScan();
        enter();

        change(SECOND, moveTo(2));
        table.take(table.after(away * SECOND).setDownMicros(down * SECOND).build(), List.of(moveTo(1)), List.of());
        assertThat(table.events).as("before the scan has come to it").hasSize(1);
        IntStream.range(0, 10).forEach(i -> change(10 * SECOND));

        assertThat(table.events)
                .map(FenceEvent::getKind)
                .isEqualTo(leaves ? List.of(ENTER, LEAVE, ENTER) : List.of(ENTER));
    }

    @ParameterizedTest(name = "the fence is then deleted: {0}")
    @ValueSource(booleans = {false, true})
    void oneThatFellSilentBetweenTwoChangesLeftThenThoughItMeetsThemLate(boolean deleted) {
        slowDownTheScan();
        report("seq:1 lon:1 lat:1 ttl_seconds:5");
        change(SECOND, moveTo(1));

        convoy.setLeaveAfterSeconds(3600).setChannel("trial");
        change(60 * SECOND, deleted ? deletion() : moveTo(1));
        assertThat(table.events).as("before the scan has come to it").isEmpty();
        IntStream.range(0, 10).forEach(i -> change(SECOND));

        assertThat(table.events)
                .extracting(FenceEvent::getKind, FenceEvent::getReason)
                .containsExactly(tuple(ENTER, Reason.FENCE), tuple(LEAVE, Reason.EXPIRED));
    }

    @ParameterizedTest(name = "level {0}")
    @CsvSource({"7, 0", "8, 1"})
    void oneThatTheFenceCameBackToGetsItsDwellThoughItMeetsThatLate(int atLevel, int dwells) {
        level = atLevel;
        comeBackBriefly();

        assertThat(table.events).map(FenceEvent::getTime).isSorted();
        assertThat(table.events)
                .hasSize(2 + dwells)
                .filteredOn(event -> event.getKind() == FenceEvent.Kind.DWELL)
                .hasSize(dwells);
    }

    @Test
    @ExpectedToFail(
            value = "K140: level 7 must give the events that 0.8.0 gives",
            withExceptions = AssertionError.class)
    void itGetsThatDwellBeforeTheUpgradeToo() {
        comeBackBriefly();

        assertThat(table.events).map(FenceEvent::getKind).contains(FenceEvent.Kind.DWELL);
    }

    @Test
    @ExpectedToFail(
            value = "K137: members are listed only once every object has met the last move",
            withExceptions = AssertionError.class)
    void theMembersOfAFenceThatKeepsMovingCanBeListed() {
        level = Level.ofThisRelease();
        slowDownTheScan();
        TableFences fences = table.rows.table.fences;

        assertThat(IntStream.range(0, 50).anyMatch(move -> {
                    change(SECOND, moveTo(1 + move * 1e-5));
                    return fences.isSettled(Objects.requireNonNull(fences.named("convoy")));
                }))
                .isTrue();
    }

    private void comeBackBriefly() {
        convoy.setDwellSeconds(20);
        slowDownTheScan();
        change(SECOND, moveTo(1));
        IntStream.range(0, 10).forEach(i -> change(SECOND));
        report("seq:1 lon:1 lat:1");
        change(SECOND, moveTo(2));
        IntStream.range(0, 25).forEach(i -> change(SECOND));

        change(SECOND, moveTo(1));
        change(SECOND, moveTo(2));
        IntStream.range(0, 10).forEach(i -> change(10 * SECOND));
    }

    private void slowDownTheScan() {
        table.take(
                table.after(1000).build(),
                List.of(),
                IntStream.range(0, 5000)
                        .mapToObj(id -> TestTable.parse("id:'%d' seq:1 lon:9 lat:9".formatted(id)))
                        .toList());
    }

    private FenceOp deletion() {
        return FenceOp.newBuilder()
                .setDelete(FenceDelete.newBuilder().setName("convoy").setVersion(++version))
                .build();
    }

    private void enter() {
        change(SECOND, moveTo(1));
        report("seq:1 lon:1 lat:1");
        while (table.rows.table.fences.chores() > 0) {
            change(SECOND);
        }
    }

    private FenceOp moveTo(double lon) {
        return FenceOp.newBuilder()
                .setPut(convoy.setVersion(++version)
                        .setCircle(Circle.newBuilder().setLon(lon).setLat(1).setMeters(200)))
                .build();
    }

    private List<FenceEvent> change(long afterMicros, FenceOp... ops) {
        return table.take(table.after(afterMicros).setLevel(level).build(), List.of(ops), List.of());
    }

    private void report(String write) {
        table.take(
                table.after(1000).setLevel(level).build(), List.of(), List.of(TestTable.parse("id:'escort' " + write)));
    }
}
