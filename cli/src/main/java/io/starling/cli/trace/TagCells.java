package io.starling.cli.trace;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import io.starling.api.v1.Tags;
import io.starling.model.BadInput;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads a cell of tags: a plain list, or one as JSON, Python, R or PostgreSQL prints it. */
final class TagCells {
    private static final Splitter PLAIN =
            Splitter.on(CharMatcher.anyOf(",;|\r\n")).trimResults().omitEmptyStrings();

    private static final Pattern LIST =
            Pattern.compile("\\[(.*)]|\\{(.*)}|(?:c|set)?\\((.*)\\)|([\"'].*)", Pattern.DOTALL);

    /** A backslash may stand only before a quote or itself, since the languages disagree on the other escapes. */
    private static final Pattern ITEM = Pattern.compile("""
            \\G(?: "((?:[^"\\\\]|\\\\["'\\\\/])*+)" (?=[\\s,;|]|$)
                 | '((?:[^'\\\\]|\\\\["'\\\\/])*+)' (?=[\\s,;|]|$)
                 | ([^,;|"'\\[\\]{}\\\\]++) (?=[,;|]|$)
               ) [\\s,;|]*+""", Pattern.COMMENTS);

    private TagCells() {}

    static Tags read(String cell) {
        Matcher list = LIST.matcher(cell);
        if (!list.matches()) {
            if (CharMatcher.anyOf("[]{}\"").matchesAnyOf(cell)) {
                throw unreadable(cell);
            }
            return Tags.newBuilder().addAllValues(PLAIN.split(cell)).build();
        }
        String items = matched(list).strip();
        Tags.Builder tags = Tags.newBuilder();
        Matcher item = ITEM.matcher(items);
        for (int end = 0; end < items.length(); end = item.end()) {
            if (!item.find()) {
                throw unreadable(cell);
            }
            String tag = matched(item).replaceAll("\\\\(.)", "$1").strip();
            boolean noValue = item.group(3) != null && Cells.isNoValue(tag);
            if (!tag.isEmpty() && !noValue) {
                tags.addValues(tag);
            }
        }
        return tags.build();
    }

    /** The one alternative that matched. */
    private static String matched(Matcher matcher) {
        int group = 1;
        while (matcher.group(group) == null) {
            group++;
        }
        return matcher.group(group);
    }

    private static BadInput unreadable(String cell) {
        return BadInput.of(
                "the tags %s are no list. Write them like free;van, or leave the column out with --column tags=",
                BadInput.quote(cell));
    }
}
