package io.starling.server.api.json;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonGenerator;
import com.google.protobuf.Message;
import io.starling.api.v1.Forwarder;
import io.starling.api.v1.ForwarderList;
import io.starling.api.v1.Space;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** The records that HTTP lists have the shapes of docs/openapi.yaml, whatever gRPC carries beside them. */
class RecordsTest {
    @Test
    void aListedForwarderCanBeSavedAgain() throws IOException {
        Forwarder place = Forwarder.newBuilder()
                .setName("billing")
                .setChannel("tolls")
                .setVersion(3)
                .build();

        assertThat(FenceReader.forwarder(json(place).getBytes(UTF_8))).isEqualTo(place);
    }

    @Test
    void listsLeaveOutWhatOnlyGrpcCanUse() throws IOException {
        assertThat(json(ForwarderList.newBuilder().setTakesSeen(true).build()))
                .isEqualTo("{\"snapshot\":0,\"forwarders\":[]}\n");
        assertThat(json(Space.newBuilder().setName("a").setLimitsChanged(7).build()))
                .isEqualTo("{\"name\":\"a\",\"made\":0}\n");
    }

    private static String json(Message message) throws IOException {
        var written = new ByteArrayOutputStream();
        try (JsonGenerator json = Json.generator(written)) {
            new ResultWriter(json).status(message);
        }
        return written.toString(UTF_8);
    }
}
