package io.starling.cli.remote;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import org.junit.jupiter.api.Test;

class PrintableJsonTest {
    @Test
    void controlsBecomeEscapesWhereverTheBytesAreSplit() throws IOException {
        byte[] json = ("{\"id\":\"é🚕" + (char) 0x9B + (char) 0x202E + (char) 0x7F + "\"}\n").getBytes(UTF_8);
        for (int split = 0; split <= json.length; split++) {
            var bytes = new ByteArrayOutputStream();
            var out = new PrintableJson(bytes);

            out.write(json, 0, split);
            out.write(json, split, json.length - split);

            assertThat(bytes.toString(UTF_8)).isEqualTo("{\"id\":\"é🚕\\u009b\\u202e\\u007f\"}\n");
        }
    }
}
