package io.starling.client;

import static io.starling.api.v1.Outcome.APPLIED;
import static io.starling.api.v1.Outcome.DUPLICATE;
import static io.starling.api.v1.Outcome.REFUSED;
import static org.assertj.core.api.Assertions.assertThat;

import io.starling.api.Bytes;
import io.starling.api.Cursor;
import io.starling.api.rows.Columns;
import io.starling.api.rows.Legend;
import io.starling.api.rows.RunReader;
import io.starling.api.rows.Sheet;
import io.starling.api.rows.WriteRows;
import io.starling.api.v1.WriteReply;
import io.starling.api.v1.WriteRequest;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class PackingTest extends TwoGateways {
    @Test
    void aGatewayThatReadsPackedRequestsGetsThemAndMayGroupItsOutcomes() {
        List<WriteRequest> requests = new ArrayList<>();
        first.packing = WriteRows.PACKING;
        first.onWrite = (request, replies) -> {
            requests.add(request);
            var reply = WriteReply.newBuilder().setNumber(request.getNumber());
            if (requests.size() == 1) {
                reply.addAllOutcomes(List.of(APPLIED, REFUSED, DUPLICATE))
                        .addAllSnapshots(List.of(5L, 0L, 3L))
                        .addAllRepeats(List.of(2, 1, 2));
            } else {
                reply.setAllAppliedAt(6);
            }
            replies.onNext(reply.build());
        };
        var writes = new WriteBuffer();
        List.of("ant", "bus", "car", "van", "zip").forEach(id -> writes.update(id, 1, 13.4, 52.5));
        var settled = new CompletableFuture<WriteResults>();

        connect(options(first).pinned(true)).write(writes, settled::complete);

        WriteResults results = time.await(settled);
        assertThat(IntStream.range(0, 5).mapToObj(results::outcome))
                .containsExactly(APPLIED, APPLIED, APPLIED, DUPLICATE, DUPLICATE);
        assertThat(IntStream.range(0, 5).mapToLong(results::snapshot)).containsExactly(5L, 5L, 6L, 3L, 3L);
        assertThat(requests).hasSize(2).allMatch(request -> request.getWritesCount() == 0);
        assertThat(requests.get(1).getPacked().toStringUtf8()).contains("car").doesNotContain("bus", "van");
    }

    @Test
    void aLargeCallGoesAloneAndKeepsItsBytesUntilItsLastAttempt() {
        List<String> requests = new ArrayList<>();
        first.packing = WriteRows.PACKING;
        first.onWrite = (request, replies) -> {
            Cursor in = new Cursor().open(Bytes.of(request.getPacked()));
            var rows = new Sheet();
            new RunReader(1000, 1 << 20).read(Legend.read(in, WriteRows.COLUMNS), in, rows);
            requests.add(WriteRows.text(rows, Columns.ID, 0).toStringUtf8() + " " + rows.rows());
            var reply = WriteReply.newBuilder().setNumber(request.getNumber());
            if (requests.size() == 1) {
                reply.addOutcomes(REFUSED)
                        .addSnapshots(0)
                        .addRepeats(rows.rows())
                        .setRetryAfterMs(500);
            } else {
                reply.setAllAppliedAt(6);
            }
            replies.onNext(reply.build());
        };
        StarlingClient client = connect(options(first).pinned(true));
        time.advance(100);

        for (String fleet : List.of("ant", "bus", "car")) {
            var writes = new WriteBuffer();
            IntStream.range(0, 600).forEach(number -> writes.update(fleet + number, 1, 13.4, 52.5));
            client.write(writes, results -> {});
            time.advance(fleet.equals("ant") ? 0 : 50);
        }
        time.advance(2000);

        assertThat(requests).containsExactly("ant0 600", "bus0 600", "car0 600", "ant0 600");
    }
}
