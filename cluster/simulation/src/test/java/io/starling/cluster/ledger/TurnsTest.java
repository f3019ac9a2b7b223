package io.starling.cluster.ledger;

import static io.starling.api.v1.Outcome.APPLIED;
import static io.starling.api.v1.Outcome.REFUSED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.Write;
import io.starling.api.v1.WriteReply;
import io.starling.api.v1.WriteRequest;
import io.starling.cluster.port.Arrival;
import io.starling.cluster.port.Turn;
import io.starling.cluster.port.Writes;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Requests that were cut from one body, each with the next report of one object. */
class TurnsTest {
    private final LedgerCluster cluster = new LedgerCluster(1);

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void noReportOvertakesOneThatWasRefused(boolean atTheDoor) throws IOException {
        Arrival good = Arrival.live(cluster.router.nanos());
        Arrival bad = atTheDoor
                ? new Arrival(good.earliestNanos(), Arrival.Kind.OVERDUE)
                : Arrival.live(good.earliestNanos() - TimeUnit.DAYS.toNanos(400));

        assertThat(send(good, bad, good)).containsExactly(APPLIED, REFUSED, REFUSED);
        assertThat(send(good, good, good)).endsWith(APPLIED, APPLIED);
    }

    private List<Outcome> send(Arrival... arrivals) throws IOException {
        var replies = new ByteString[arrivals.length];
        Turn turn = Turn.first();
        for (int i = 0; i < arrivals.length; i++, turn = turn.next()) {
            int place = i;
            var request = WriteRequest.newBuilder()
                    .addWrites(Write.newBuilder()
                            .setId("car")
                            .setSeq(i + 1L)
                            .setLon(1)
                            .setLat(2));
            cluster.router.write(Writes.of(request.build()).inTurn(turn), arrivals[i], reply -> replies[place] = reply);
        }
        cluster.run(1000);
        List<Outcome> outcomes = new ArrayList<>();
        for (ByteString reply : replies) {
            outcomes.add(WriteReply.parseFrom(reply).getOutcomes(0));
        }
        return outcomes;
    }
}
