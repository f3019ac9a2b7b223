import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.StreamWriteFeature;
import com.fasterxml.jackson.core.io.SerializedString;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** What Jackson's streaming API takes for a line at its best: one parser or generator for all, and everything in the cache. */
final class JacksonAlone {
    private static final int PASSES = 301;
    private static final JsonFactory FACTORY = JsonFactory.builder()
            .enable(StreamReadFeature.USE_FAST_DOUBLE_PARSER)
            .enable(StreamWriteFeature.USE_FAST_DOUBLE_WRITER)
            .build();

    private static long unused;

    private record Token(JsonToken type, SerializedString name, String text, long whole, double real) {}

    private interface Pass {
        void run() throws IOException;
    }

    /** Every value is decoded, and none is kept. */
    static double readNanos(List<String> lines) throws IOException {
        byte[] all = String.join("\n", lines).getBytes(UTF_8);
        return median(lines.size(), () -> {
            try (JsonParser in = FACTORY.createParser(all)) {
                for (JsonToken token = in.nextToken(); token != null; token = in.nextToken()) {
                    unused += switch (token) {
                        case VALUE_STRING -> in.getTextCharacters()[in.getTextOffset()];
                        case VALUE_NUMBER_INT -> in.getLongValue();
                        case VALUE_NUMBER_FLOAT -> (long) in.getDoubleValue();
                        default -> 0;
                    };
                }
            }
        });
    }

    static double writeNanos(List<String> lines) throws IOException {
        Token[] tokens = tokens(lines);
        return median(lines.size(), () -> {
            try (JsonGenerator out = FACTORY.createGenerator(OutputStream.nullOutputStream())) {
                for (Token token : tokens) {
                    switch (token.type) {
                        case START_OBJECT -> out.writeStartObject();
                        case END_OBJECT -> out.writeEndObject();
                        case START_ARRAY -> out.writeStartArray();
                        case END_ARRAY -> out.writeEndArray();
                        case FIELD_NAME -> out.writeFieldName(token.name);
                        case VALUE_STRING -> out.writeString(token.text);
                        case VALUE_NUMBER_INT -> out.writeNumber(token.whole);
                        case VALUE_NUMBER_FLOAT -> out.writeNumber(token.real);
                        default -> out.writeBoolean(token.type == JsonToken.VALUE_TRUE);
                    }
                }
            }
        });
    }

    private static Token[] tokens(List<String> lines) throws IOException {
        List<Token> tokens = new ArrayList<>();
        Map<String, Token> shared = new HashMap<>();
        try (JsonParser in = FACTORY.createParser(String.join("\n", lines))) {
            for (JsonToken type = in.nextToken(); type != null; type = in.nextToken()) {
                var token = new Token(
                        type,
                        type == JsonToken.FIELD_NAME ? new SerializedString(in.getText()) : null,
                        type == JsonToken.VALUE_STRING ? in.getText() : null,
                        in.getValueAsLong(),
                        type.isNumeric() ? in.getDoubleValue() : 0);
                tokens.add(shared.computeIfAbsent(type + in.getText(), text -> token));
            }
        }
        return tokens.toArray(Token[]::new);
    }

    private static double median(int lines, Pass pass) throws IOException {
        double[] nanos = new double[PASSES];
        for (int i = 0; i < PASSES; i++) {
            long start = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
            pass.run();
            nanos[i] = (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - start) / (double) lines;
        }
        Arrays.sort(nanos);
        return nanos[PASSES / 2];
    }
}
