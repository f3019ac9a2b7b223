package io.starling.cluster.spaces;

import static io.starling.cluster.sim.World.millis;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.TextFormat;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.WriteReply;
import io.starling.api.v1.WriteRequest;
import io.starling.cluster.port.Arrival;
import io.starling.cluster.port.WritePort;
import io.starling.cluster.port.Writes;
import io.starling.cluster.shards.Shards;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

/** No row gets a new id past {@code maxIds}. */
class FullSpaceTest extends ThreeNodes {
    @Test
    void aReportAfterAnInvalidOneAddsItsIdOnlyIfThereIsRoom() throws Exception {
        long millis = put(named("couriers").setMaxIds(1)).getMade() / 1000;
        write("writes{id:'car' op:REMOVE seq:2}");
        world.runFor(millis(61_000));
        for (int shard = 0; shard < Shards.COUNT; shard++) {
            write("writes{op:FORGET forget{gone_seconds:60 shard:" + shard + "}}");
        }
        world.runFor(millis(1_000));
        assertThat(write("writes{id:'bike' seq:1 lon:1 lat:1}")).containsExactly(Outcome.APPLIED);
        world.runFor(millis(1_000));
        String both = "writes{id:'car' seq:1 lon:1 lat:1 fix_time:" + millis + "} writes{id:'car' seq:3 lon:1 lat:1}";

        assertThat(write(both)).doesNotContain(Outcome.APPLIED);

        put(named("couriers").setMaxIds(2));
        world.runFor(millis(1_000));
        assertThat(write(both)).containsExactly(Outcome.INVALID, Outcome.APPLIED);
    }

    @Test
    void onlyAnOperatorsRestorePassesALimitAndOnlyOneFromABackup() throws Exception {
        String restore = "writes{op:RESTORE id:'car' stored{seq:1 placed:true}}";
        put(named("couriers").setMaxIds(1));
        write("writes{id:'bike' seq:1 lon:1 lat:1}");
        world.runFor(millis(1_000));
        assertThat(writeAsOperator(restore)).containsExactly(Outcome.REFUSED);

        put(named("couriers").setMaxIds(1).setRestoredFrom(1000));
        world.runFor(millis(1_000));
        assertThat(write(restore)).containsExactly(Outcome.REFUSED);
        assertThat(writeAsOperator("writes{id:'van' seq:1 lon:1 lat:1}")).containsExactly(Outcome.REFUSED);
        assertThat(writeAsOperator(restore)).containsExactly(Outcome.APPLIED);
    }

    private List<Outcome> writeAsOperator(String text) throws IOException {
        Writes writes = Writes.of(TextFormat.parse(text, WriteRequest.class)).byOperator(true);
        WritePort port = in("a", "couriers").writes();
        ByteString encoded = nodes.<ByteString>ask(reply -> port.write(writes, Arrival.live(port.nanos()), reply::done))
                .orElseThrow();
        return WriteReply.parseFrom(encoded).getOutcomesList();
    }

    private List<Outcome> write(String text) throws TextFormat.ParseException {
        WriteRequest request = TextFormat.parse(text, WriteRequest.class);
        return nodes.<WriteReply>ask(reply -> in("a", "couriers").writes().write(request, reply::done))
                .orElseThrow()
                .getOutcomesList();
    }
}
