package io.starling.server.api.json;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.StreamWriteFeature;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import io.starling.model.Limits;
import java.io.IOException;
import java.io.OutputStream;
import java.util.regex.Pattern;

/** Jackson, set up for UTF-8 JSON Lines. */
public final class Json {
    static final JsonFactory FACTORY = new JsonFactoryBuilder()
            .disable(JsonFactory.Feature.CHARSET_DETECTION)
            .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
            .enable(StreamReadFeature.USE_FAST_DOUBLE_PARSER)
            .disable(StreamWriteFeature.AUTO_CLOSE_TARGET)
            .disable(StreamWriteFeature.AUTO_CLOSE_CONTENT)
            .enable(JsonWriteFeature.COMBINE_UNICODE_SURROGATES_IN_UTF8)
            .rootValueSeparator((String) null)
            .streamReadConstraints(StreamReadConstraints.builder()
                    .maxNestingDepth(Limits.JSON_DEPTH)
                    .maxNameLength(Limits.JSON_NAME_BYTES)
                    .maxStringLength(Limits.WRITE_LINE_BYTES)
                    .build())
            .build();

    private static final Pattern JACKSON_ADVICE = Pattern.compile(
            ", from `[^`]*`|(: enable `| \\(consider enabling| \\(not recognized| \\(for \\w+ starting at| \\(start marker).*");

    private static final Pattern UNPRINTABLE = Pattern.compile("[^ -~]");

    private Json() {}

    /** The parser's words for a user, without its advice to a programmer. */
    public static String fault(JsonProcessingException broken) {
        String message = String.valueOf(broken.getOriginalMessage());
        return JACKSON_ADVICE
                .matcher(UNPRINTABLE.matcher(message).replaceAll("?"))
                .replaceAll("");
    }

    /** Closing the generator flushes the stream, and leaves it open. */
    public static JsonGenerator generator(OutputStream out) throws IOException {
        return FACTORY.createGenerator(out);
    }
}
