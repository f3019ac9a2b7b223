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
        StringBuilder quoted = new StringBuilder("'");
        text.codePoints().limit(QUOTED_CHARS).forEach(point -> {
            switch (Character.getType(point)) {
                case Character.CONTROL,
                        Character.FORMAT,
                        Character.SURROGATE,
                        Character.LINE_SEPARATOR,
                        Character.PARAGRAPH_SEPARATOR -> quoted.append(String.format("\\u%04x", point));
                default -> quoted.appendCodePoint(point);
            }
        });
        boolean cut = text.codePointCount(0, text.length()) > QUOTED_CHARS;
        return quoted.append(cut ? "...'" : "'").toString();
    }
}
