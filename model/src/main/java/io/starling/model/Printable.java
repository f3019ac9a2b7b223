package io.starling.model;

/**
 * Keeps a caller's text from commanding a terminal, or from forging or reordering lines. Such characters become escapes that
 * mean the same in a string of JSON.
 */
public final class Printable {
    private Printable() {}

    /** For what must stay on one line. */
    public static String text(String text) {
        return escape(text, "");
    }

    /** For what has lines and tabs of its own. */
    public static String lines(String text) {
        return escape(text, "\n\t");
    }

    private static String escape(String text, String kept) {
        var escaped = new StringBuilder(text.length());
        text.codePoints().forEach(point -> {
            if (isUnprintable(point) && kept.indexOf(point) < 0) {
                for (char half : Character.toChars(point)) {
                    escaped.append("\\u%04x".formatted((int) half));
                }
            } else {
                escaped.appendCodePoint(point);
            }
        });
        return escaped.toString();
    }

    private static boolean isUnprintable(int point) {
        return switch (Character.getType(point)) {
            case Character.CONTROL,
                    Character.FORMAT,
                    Character.SURROGATE,
                    Character.LINE_SEPARATOR,
                    Character.PARAGRAPH_SEPARATOR -> true;
            default -> false;
        };
    }
}
