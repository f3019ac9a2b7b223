package io.starling.cli.trace;

import java.util.Locale;
import java.util.Set;
import java.util.regex.Pattern;

/** What the text of one cell says. */
final class Cells {
    /** No coordinate, speed or heading reaches a thousand, so a comma in one is always the decimal sign. */
    private static final Pattern NUMBER =
            Pattern.compile("[-+\u2212]?(\\d++([.,]\\d*+)?|[.,]\\d++)([eE][-+\u2212]?\\d++)?");

    private static final Set<String> NO_VALUE = Set.of("", "na", "n/a", "#n/a", "nan", "null", "none", "-", "\\n");

    /** Only as tools write them, since a courier may be called Nan. */
    private static final Pattern NO_ID = Pattern.compile("NULL|Null|null|undefined|<NA>|NA|#?N/A|NaN|nan|None|\\\\N|-");

    /** A spreadsheet writes a long number so, and drops its last digits. */
    private static final Pattern ROUNDED_ID = Pattern.compile("\\d([.,]\\d++)?E\\+\\d\\d");

    /** Fixed-width exports pad with NUL. */
    private static final Pattern OUTER_SPACE = Pattern.compile("^\\h++|(?<![\\h\\x00])[\\h\\x00]++$");

    private Cells() {}

    static String trim(String cell) {
        return OUTER_SPACE.matcher(cell).replaceAll("");
    }

    static boolean isNumber(String text) {
        return NUMBER.matcher(text).matches();
    }

    /** Of a text that {@link #isNumber}. */
    static double number(String text) {
        return Double.parseDouble(text.replace('\u2212', '-').replace(',', '.'));
    }

    /** Of a text that {@link #isNumber}. */
    static int decimals(String text) {
        int sign = Math.max(text.indexOf('.'), text.indexOf(','));
        return sign < 0 ? 0 : text.length() - sign - 1;
    }

    static boolean isNoValue(String text) {
        return NO_VALUE.contains(text.toLowerCase(Locale.ROOT));
    }

    /** Whether many objects may have this text in the place of their ids. */
    static boolean isLostId(String text) {
        return NO_ID.matcher(text).matches() || ROUNDED_ID.matcher(text).matches();
    }

    static boolean abbreviates(String text, String word) {
        return text.equalsIgnoreCase(word) || (text.length() == 1 && word.regionMatches(true, 0, text, 0, 1));
    }
}
