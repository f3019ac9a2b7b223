package io.starling.cluster.writes;

import static io.starling.api.rows.Sheet.ABSENT;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Write;
import io.starling.api.v1.WriteRequest;
import io.starling.cluster.port.Turn;
import io.starling.cluster.port.Writes;
import io.starling.cluster.rows.BatchLegend;
import io.starling.cluster.wire.CutNotice;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SuccessionTest {
    private static final long NOW_MILLIS = 1_700_000_000_000L;

    private final Packer packer = new Packer(1);

    @Test
    void aReportNamesItsObjectsNewestEarlierOneAcrossPiecesButNotAcrossRequests() {
        assertThat(link(Turn.first(), new LedgerRefusals(), "a1", "b1", "a5", "a3", "a5", "a7"))
                .containsExactly(ABSENT, ABSENT, 1L, 5L, 5L, 5L);
        assertThat(link(Turn.first(), new LedgerRefusals(), "a8", "b2")).containsOnly(ABSENT);
    }

    @Test
    void aBodyRemembersOnlyWhatIsUnansweredOrRefused() {
        Turn first = Turn.first().next();
        var answered = new LedgerRefusals();
        link(first, answered, "a1", "b1");
        link(first.next(), new LedgerRefusals(), "c2");
        answered.add(1);
        answered.onAnswered();

        assertThat(link(first.next().next(), new LedgerRefusals(), "a3", "b3", "c3"))
                .containsExactly(ABSENT, 1L, 2L);
    }

    @Test
    void aReportAlsoNamesTheNewestThatWasTakenAfterOneThatMayBeForgotten() {
        assertThat(rivals(Turn.first(), new LedgerRefusals(), "a8@1", "a1@5", "a2@7", "a3@6", "a9@2", "a4@8", "a5@9"))
                .containsExactly(ABSENT, ABSENT, 1L, 2L, 3L, 3L, 4L);
        assertThat(rivals(Turn.first(), new LedgerRefusals(), "a1", "a2", "a9@1", "a3", "a4"))
                .containsExactly(ABSENT, ABSENT, ABSENT, 2L, 3L);
    }

    @Test
    void aRefusedReportIsRememberedThoughAHigherOneWasNotRefused() {
        Turn first = Turn.first().next();
        var answered = new LedgerRefusals();
        link(first, answered, "a9@1", "a1@5", "b9@1", "b1@5");
        answered.add(1);
        answered.onAnswered();

        assertThat(rivals(first.next(), new LedgerRefusals(), "a2@6", "b2@6")).containsExactly(1L, ABSENT);
    }

    private List<Long> link(Turn turn, LedgerRefusals fate, String... reports) {
        return linked(BatchLegend.AFTER_SEQ, turn, fate, reports);
    }

    private List<Long> rivals(Turn turn, LedgerRefusals fate, String... reports) {
        return linked(BatchLegend.ELSE_AFTER_SEQ, turn, fate, reports);
    }

    /** Takes reports as an id, a digit and perhaps @ and a fix time, and returns what each gets in this column. */
    private List<Long> linked(int column, Turn turn, LedgerRefusals fate, String... reports) {
        var request = WriteRequest.newBuilder();
        for (String report : reports) {
            Write.Builder write = request.addWritesBuilder()
                    .setId(report.substring(0, 1))
                    .setSeq(Long.parseLong(report.substring(1, 2)))
                    .setLon(13)
                    .setLat(52);
            if (report.contains("@")) {
                write.setFixTime(NOW_MILLIS + Long.parseLong(report.substring(3)));
            }
        }
        Writes writes = Writes.of(request.build());
        List<SortedRows> pieces = packer.pack(
                writes,
                true,
                CutNotice.newBuilder().setSnapshot(1000 * NOW_MILLIS).build(),
                new Packers.Bounds(2, 1 << 20),
                new RequestRows(),
                new EncodedReply(writes, () -> 0));
        packer.succession.link(pieces, turn, fate);
        return pieces.stream()
                .flatMap(piece -> IntStream.range(piece.firstWrite(), piece.endWrite())
                        .mapToObj(row -> piece.sheet().get(column, row)))
                .toList();
    }
}
