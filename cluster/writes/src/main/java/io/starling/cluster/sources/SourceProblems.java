package io.starling.cluster.sources;

import static java.util.stream.Collectors.joining;

import io.starling.api.v1.SourceStatus;
import io.starling.cluster.wire.CutNews;
import io.starling.model.SpacePrefix;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** Says in words which sources make results stale. Each line has the prefix of its space. */
public final class SourceProblems {
    private static final int MOST_NAMED = 5;
    private static final String SENDER_BEHIND =
            "A live writer without a name is behind its queue, is past a limit of its space, or is not back after an outage, so results are stale.";

    private SourceProblems() {}

    public static List<String> of(CutNews news) {
        List<String> found = new ArrayList<>();
        news.getSourcesList().stream()
                .filter(source -> source.getPartsBehind() > 0)
                .collect(Collectors.groupingBy(
                        source -> SpacePrefix.spaceOf(source.getName()), TreeMap::new, Collectors.toList()))
                .forEach((space, behind) -> of(behind).forEach(line -> found.add(SpacePrefix.line(space, line))));
        news.getSendersBehindList().forEach(space -> found.add(SpacePrefix.line(space, SENDER_BEHIND)));
        return found;
    }

    private static List<String> of(List<SourceStatus> behind) {
        List<String> found = new ArrayList<>();
        behind.stream().limit(MOST_NAMED).map(SourceProblems::describe).forEach(found::add);
        if (behind.size() > MOST_NAMED) {
            found.add((behind.size() - MOST_NAMED) + " more sources are behind. `starling sources` lists them.");
        }

        return found;
    }

    private static String describe(SourceStatus source) {
        String parts = source.getPartsBehind() == source.getParts()
                ? ""
                : " in %d of its %d parts (%s%s)"
                        .formatted(
                                source.getPartsBehind(),
                                source.getParts(),
                                source.getFirstBehindList().stream()
                                        .map(String::valueOf)
                                        .collect(joining(", ")),
                                source.getPartsBehind() > source.getFirstBehindCount() ? ", ..." : "");
        return String.format(
                Locale.ROOT,
                "The source %s is %.1f s behind its queue%s, so results are stale. See that its reader runs and keeps up."
                        + " If it has stopped for good, run `starling sources --retire NAME`.",
                SpacePrefix.plain(source.getName()),
                source.getBehindMs() / 1000.0,
                parts);
    }
}
