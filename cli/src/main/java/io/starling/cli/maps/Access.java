package io.starling.cli.maps;

import com.google.common.base.Splitter;
import com.google.common.collect.Maps;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/** What the value of a tag such as {@code motor_vehicle} means. It may be a list. */
final class Access {
    static final String KEY = "(access|vehicle|motor_vehicle|motorcar|bicycle|foot)";

    private static final Set<String> YES = Set.of("yes", "designated", "official", "permissive", "destination");
    private static final Set<String> NO = Set.of(
            "no", "private", "permit", "restricted", "military", "emergency", "agricultural", "forestry", "delivery");
    private static final String CONDITIONAL = ":conditional";
    private static final Pattern CONDITIONAL_KEY = Pattern.compile(KEY + "(:forward|:backward)?" + CONDITIONAL);

    /** Some values and their condition, which may hold semicolons if it is in brackets. */
    private static final Pattern RULE = Pattern.compile("([^@]++)@((?:\\([^)]*\\)|[^;(]+)*+)");

    private static final Pattern TIME =
            Pattern.compile("\\d:\\d\\d|\\b(Mo|Tu|We|Th|Fr|Sa|Su|PH|SH|sunrise|sunset|dawn|dusk"
                    + "|Jan|Feb|Mar|Apr|May|Jun|Jul|Aug|Sep|Oct|Nov|Dec)\\b");
    private static final Pattern AND = Pattern.compile("(?i)[\\s_]and[\\s_]");

    private Access() {}

    static boolean opens(String value) {
        return !Collections.disjoint(YES, listed(value));
    }

    static boolean closes(String value) {
        return !opens(value) && !Collections.disjoint(NO, listed(value));
    }

    /** The same without conditions. A map has no time of day, so what is open to all at some hours is open. */
    static Map<String, String> atOpenHours(Map<String, String> tags) {
        if (tags.keySet().stream().noneMatch(Access::isConditional)) {
            return tags;
        }
        Map<String, String> open = new HashMap<>(Maps.filterKeys(tags, key -> !isConditional(key)));
        Maps.filterKeys(tags, Access::isConditional)
                .forEach((key, rules) -> RULE.matcher(rules)
                        .results()
                        .filter(rule -> isOnlyATime(rule.group(2)))
                        .flatMap(rule -> listed(rule.group(1).strip()).stream())
                        .filter(YES::contains)
                        .forEach(value -> open.merge(
                                key.substring(0, key.length() - CONDITIONAL.length()),
                                value,
                                (always, sometimes) -> opens(always) ? always : sometimes)));
        return open;
    }

    private static boolean isConditional(String key) {
        return key.endsWith(CONDITIONAL) && CONDITIONAL_KEY.matcher(key).matches();
    }

    private static boolean isOnlyATime(String condition) {
        return AND.splitAsStream(condition).allMatch(TIME.asPredicate());
    }

    private static List<String> listed(String value) {
        return value.contains(";") ? Splitter.on(';').trimResults().splitToList(value) : List.of(value);
    }
}
