package io.starling.model;

/** The text form of a cluster's id, which is a number other than 0. */
public final class ClusterId {
    private ClusterId() {}

    /** Returns 0 for a blank text, which names no cluster. */
    public static long parse(String text) {
        String digits = text.strip();
        if (digits.isEmpty()) {
            return 0;
        } else if (!digits.matches("(?!0+$)[0-9a-fA-F]{1,16}")) {
            throw BadInput.of(
                    "%s is not a cluster's id. That is up to 16 hexadecimal digits, as init and status print it",
                    BadInput.quote(text));
        }
        return Long.parseUnsignedLong(digits, 16);
    }

    public static String text(long id) {
        return Long.toHexString(id);
    }
}
