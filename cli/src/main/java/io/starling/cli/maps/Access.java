package io.starling.cli.maps;

import com.google.common.base.Splitter;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** What the value of a tag such as {@code motor_vehicle} means. It may be a list. */
final class Access {
    static final String KEY = "(access|vehicle|motor_vehicle|motorcar|bicycle|foot)";

    private static final Set<String> YES = Set.of("yes", "designated", "official", "permissive", "destination");
    private static final Set<String> NO = Set.of(
            "no", "private", "permit", "restricted", "military", "emergency", "agricultural", "forestry", "delivery");
    private static final String CONDITIONAL = ":conditional";
    private static final Pattern CONDITIONAL_KEY = Pattern.compile(KEY + "(:forward|:backward)?" + CONDITIONAL);

    /** A value and its condition, which may hold semicolons if it is in brackets. */
    private static final Pattern RULE = Pattern.compile("(\\w+)\\s*@\\s*((?:\\([^)]*\\)|[^;(]+)*+)");

    private static final Pattern HOURS =
            Pattern.compile("\\d:\\d\\d|\\b(Mo|Tu|We|Th|Fr|Sa|Su|PH|SH|sunrise|sunset|dawn|dusk)\\b");

    private Access() {}

    static boolean opens(String value) {
        return !Collections.disjoint(YES, listed(value));
    }

    static boolean closes(String value) {
        return !opens(value) && !Collections.disjoint(NO, listed(value));
    }

    /** A map has no time of day, so what is open to all at some hours is open. */
    static Map<String, String> atOpenHours(Map<String, String> tags) {
        Map<String, String> open = tags;
        for (Map.Entry<String, String> tag : tags.entrySet()) {
            String key = tag.getKey();
            if (key.endsWith(CONDITIONAL) && CONDITIONAL_KEY.matcher(key).matches()) {
                for (Matcher rule = RULE.matcher(tag.getValue()); rule.find(); ) {
                    if (opens(rule.group(1)) && isOnlyATime(rule.group(2))) {
                        open = new HashMap<>(open);
                        open.merge(
                                key.substring(0, key.length() - CONDITIONAL.length()),
                                rule.group(1),
                                (always, sometimes) -> opens(always) ? always : sometimes);
                    }
                }
            }
        }
        return open;
    }

    private static boolean isOnlyATime(String condition) {
        return HOURS.matcher(condition).find() && !condition.contains("AND");
    }

    private static List<String> listed(String value) {
        return value.contains(";") ? Splitter.on(';').trimResults().splitToList(value) : List.of(value);
    }
}
