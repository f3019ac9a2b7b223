package io.starling.model;

import com.google.errorprone.annotations.FormatMethod;
import java.util.Locale;

/** Input that breaks a rule. The message is meant for the user. It has no stack trace, so a bad batch is cheap. */
public final class BadInput extends RuntimeException {
    private static final long serialVersionUID = 1;
    private static final int QUOTED_CHARS = 80;

    public BadInput(String message) {
        super(message, null, false, false);
    }

    @Override
    public String getMessage() {
        return String.valueOf(super.getMessage());
    }

    @FormatMethod
    public static BadInput of(String format, Object... values) {
        return new BadInput(String.format(Locale.ROOT, format, values));
    }

    /** Makes a user's text fit for a message or a log: quoted, short, and free of anything that a terminal obeys. */
    public static String quote(String text) {
        boolean cut = text.codePointCount(0, text.length()) > QUOTED_CHARS;
        String shown = cut ? text.substring(0, text.offsetByCodePoints(0, QUOTED_CHARS)) : text;
        return "'" + Printable.text(shown) + (cut ? "...'" : "'");
    }
}
