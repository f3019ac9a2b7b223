package io.starling.cluster.writes;

import static io.starling.api.rows.Sheet.ABSENT;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.v1.Write;
import io.starling.api.v1.WriteRequest;
import io.starling.cluster.env.Level;
import io.starling.cluster.ledger.rows.BatchLegend;
import io.starling.cluster.port.Turn;
import io.starling.cluster.port.Writes;
import io.starling.cluster.wire.CutNotice;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SuccessionTest {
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

    /** Takes reports as an id and a digit, and returns the seq that each must follow. */
    private List<Long> link(Turn turn, LedgerRefusals fate, String... reports) {
        var request = WriteRequest.newBuilder();
        for (String report : reports) {
            request.addWrites(Write.newBuilder()
                    .setId(report.substring(0, 1))
                    .setSeq(Long.parseLong(report.substring(1)))
                    .setLon(13)
                    .setLat(52));
        }
        Writes writes = Writes.of(request.build());
        List<SortedRows> pieces = packer.pack(
                writes,
                true,
                CutNotice.getDefaultInstance(),
                new Packers.Bounds(2, 1 << 20),
                count -> new SortedRows(),
                new EncodedReply(writes, () -> 0));
        packer.succession.link(pieces, turn, fate, Level.ofThisRelease());
        return pieces.stream()
                .flatMap(piece -> IntStream.range(0, piece.writes())
                        .mapToObj(row -> piece.sheet().get(BatchLegend.AFTER_SEQ, row)))
                .toList();
    }
}
