package io.starling.server.api.guard;

import com.google.common.primitives.Longs;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.starling.model.BadInput;
import java.math.BigDecimal;
import java.util.List;
import java.util.Map;
import java.util.OptionalDouble;

/**
 * Reads what follows the question mark of a URL. A parameter that was ignored would give the caller the answer to
 * another question, so each method throws {@link BadInput} for what it does not understand.
 */
public final class UrlParameters {
    /** Every path takes it. */
    public static final String SPACE = "space";

    /** The version that the caller of a change has read. */
    public static final String SEEN = "seen";

    private UrlParameters() {}

    /** Checks that the URL has no parameter but these, and none twice. */
    public static void check(HttpRequest request, List<String> allowed) {
        of(request).forEach((name, values) -> {
            if (!allowed.contains(name) && !name.equals(SPACE)) {
                throw BadInput.of(
                        "the URL parameter %s is unknown; this path takes %s",
                        BadInput.quote(name), allowed.isEmpty() ? "none" : "only " + String.join(", ", allowed));
            } else if (values.size() > 1) {
                throw BadInput.of("the URL parameter %s is given more than once", name);
            }
        });
    }

    /** Empty if it is absent. One without a value is most often a shell's variable that was not set. */
    public static String text(HttpRequest request, String name) {
        List<String> values = of(request).get(name);
        if (values != null && values.get(0).isEmpty()) {
            throw BadInput.of("the URL parameter %s is empty", name);
        }
        return values == null ? "" : values.get(0);
    }

    /** 0 if it is absent. */
    public static long whole(HttpRequest request, String name) {
        String text = text(request, name);
        Long value = Longs.tryParse(text.isEmpty() ? "0" : text);
        if (value == null || value < 0) {
            throw BadInput.of(
                    "the URL parameter %s must be a whole number from 0, but is %s", name, BadInput.quote(text));
        }
        return value;
    }

    public static OptionalDouble number(HttpRequest request, String name) {
        String text = text(request, name);
        try {
            return text.isEmpty() ? OptionalDouble.empty() : OptionalDouble.of(new BigDecimal(text).doubleValue());
        } catch (NumberFormatException notPlain) {
            throw BadInput.of("the URL parameter %s must be a number, but is %s", name, BadInput.quote(text));
        }
    }

    public static boolean flag(HttpRequest request, String name, boolean ifAbsent) {
        List<String> values = of(request).get(name);
        if (values == null) {
            return ifAbsent;
        }
        return switch (values.get(0)) {
            case "true" -> true;
            case "false" -> false;
            default ->
                throw BadInput.of(
                        "the URL parameter %s must be true or false, but is %s", name, BadInput.quote(values.get(0)));
        };
    }

    private static Map<String, List<String>> of(HttpRequest request) {
        try {
            return new QueryStringDecoder(request.uri()).parameters();
        } catch (IllegalArgumentException broken) {
            throw new BadInput("a URL parameter has a broken escape; write a percent sign as %25");
        }
    }
}
