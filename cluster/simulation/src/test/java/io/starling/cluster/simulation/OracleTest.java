package io.starling.cluster.simulation;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.starling.api.v1.StoredObject;
import io.starling.api.v1.Write;
import io.starling.client.Writes;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A free car reported at the snapshots 10 and 30. The write between those has an unknown outcome. */
class OracleTest {
    private static final List<Timeline.Event> KNOWN = List.of(
            new Timeline.Event(report(1).setTags(Writes.tags("free")).build(), 10, true),
            new Timeline.Event(report(3).build(), 30, true));

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void whatALateWriteDidToTheTagsMayNotFlicker(boolean removes) {
        Write late = (removes ? Writes.remove("car", 2) : report(2).setTags(Writes.tags())).build();
        var doubt = new Timeline.Doubt(late, 30, Long.MAX_VALUE, true);
        judge(doubt, Map.of(40L, car(3, 30, "free"), 50L, car(3, 30)));

        assertThatThrownBy(() -> judge(doubt, Map.of(40L, car(3, 30), 50L, car(3, 30, "free"))))
                .isInstanceOf(Violation.class);
    }

    @Test
    void lateTagsMayNotApplyAfterTheirUntil() {
        var doubt = new Timeline.Doubt(report(2).setTags(Writes.tags("busy")).build(), 30, 40, true);
        judge(doubt, Map.of(39L, car(3, 30, "free"), 50L, car(3, 30, "busy")));

        assertThatThrownBy(() -> judge(doubt, Map.of(40L, car(3, 30, "free"), 50L, car(3, 30, "busy"))))
                .isInstanceOf(Violation.class);
    }

    @Test
    void norMayAReportThatWasOvertakenLater() {
        var doubt = new Timeline.Doubt(report(2).build(), 10, 20, false);
        judge(doubt, Map.of(25L, car(2, 20, "free")));

        assertThatThrownBy(() -> judge(doubt, Map.of(25L, car(2, 21, "free")))).hasMessageContaining("after its until");
    }

    private static void judge(Timeline.Doubt doubt, Map<Long, StoredObject> lookups) {
        Consumer<Timeline> check = timeline -> lookups.forEach(
                (snapshot, got) -> new Oracle(Map.of("car", timeline)).checkObject("a lookup", "car", snapshot, got));
        var timeline = new Timeline("car", KNOWN, List.of(doubt));
        check.accept(timeline);
        check.accept(timeline.settled());
    }

    private static Write.Builder report(long seq) {
        return Writes.update("car", seq, 0, 0);
    }

    private static StoredObject car(long seq, long reported, String... tags) {
        return StoredObject.newBuilder()
                .setPlaced(true)
                .setSeq(seq)
                .setReported(reported)
                .addAllTags(List.of(tags))
                .build();
    }
}
