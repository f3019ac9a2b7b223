package io.starling.server.api.guard;

import com.google.protobuf.ByteString;
import io.netty.handler.codec.http.HttpRequest;
import io.starling.api.Bytes;
import io.starling.api.Fields;
import io.starling.api.WriteHeaders;
import io.starling.api.v1.Outcome;
import io.starling.api.v1.WriteReply;
import io.starling.cluster.port.Encodings;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * What a proxy that repeats requests says of them. This node knows only of its own attempt, and one at another node
 * may have applied.
 */
public final class Repeats {
    /** The header that is the same in all copies of one request, and differs for any other. */
    public static final String REQUEST_ID = "starling-request-id";

    private static final List<String> SIGNS_OF_A_PROXY =
            List.of("via", "forwarded", "x-forwarded-for", "x-forwarded-proto", "x-real-ip");

    private Repeats() {}

    /** Empty if it has none. */
    public static String idOf(HttpRequest request) {
        return request.headers().get(REQUEST_ID, "");
    }

    /**
     * Takes a request's headers by name. Any doubt counts as yes, since that is the safe answer. So does any sign of a
     * proxy, unless {@link WriteHeaders#MAY_REPEAT} says no.
     */
    public static boolean arePossible(Function<String, @Nullable String> headers) {
        String said = headers.apply(WriteHeaders.MAY_REPEAT.name());
        return said == null
                ? SIGNS_OF_A_PROXY.stream().anyMatch(name -> headers.apply(name) != null)
                : !said.equalsIgnoreCase("false");
    }

    /** The same encoded {@link WriteReply}, with {@code UNKNOWN} for each {@code REFUSED}. */
    public static ByteString withoutRefusals(ByteString encoded) {
        Bytes bytes = Bytes.of(encoded);
        for (Fields field = new Fields(bytes.array(), bytes.from(), bytes.to()); field.next(); ) {
            if (field.number() == WriteReply.RETRY_AFTER_MS_FIELD_NUMBER) {
                return rewritten(encoded);
            }
        }
        return encoded;
    }

    private static ByteString rewritten(ByteString encoded) {
        WriteReply.Builder reply = Encodings.parse(WriteReply.parser(), encoded).toBuilder();
        for (int i = 0; i < reply.getOutcomesCount(); i++) {
            if (reply.getOutcomes(i) == Outcome.REFUSED) {
                reply.setOutcomes(i, Outcome.UNKNOWN);
            }
        }
        return reply.build().toByteString();
    }
}
