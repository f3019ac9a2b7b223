package io.starling.cli.remote;

import io.starling.api.v1.Filter;
import io.starling.api.v1.Range;
import io.starling.model.BadInput;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import picocli.CommandLine.Option;

/** The filter of a query or a fence, given as options. */
class FilterOptions {
    @Option(names = "--all", paramLabel = "TAG", split = ",", description = "Only objects with each of these.")
    List<String> all = new ArrayList<>();

    @Option(names = "--any", paramLabel = "TAG", split = ",", description = "Only objects with one of these.")
    List<String> any = new ArrayList<>();

    @Option(names = "--none", paramLabel = "TAG", split = ",", description = "Only objects with none of these.")
    List<String> none = new ArrayList<>();

    @Option(
            names = "--where",
            paramLabel = "FIELD=MIN..MAX",
            description = "Only objects with a value in this range, as in battery=37.. or seats=4. May be repeated.")
    List<String> where = new ArrayList<>();

    Filter filter() {
        return Filter.newBuilder()
                .addAllAll(unquoted(all))
                .addAllAny(unquoted(any))
                .addAllNone(unquoted(none))
                .addAllWhere(where.stream().map(FilterOptions::range).toList())
                .build();
    }

    private static Range range(String text) {
        int sign = text.lastIndexOf('=');
        String[] bounds = text.substring(sign + 1).split("\\.\\.", 2);
        String max = bounds[bounds.length - 1];
        if (sign < 0
                || text.endsWith("=")
                || text.contains("...")
                || text.matches(".*[<>!]=[^=]*")
                || Stream.of(bounds).anyMatch(bound -> !bound.isEmpty() && Decimals.tryParse(bound) == null)) {
            throw BadInput.of(
                    "--where takes FIELD=MIN..MAX, FIELD=MIN.., FIELD=..MAX or FIELD=VALUE, not %s",
                    BadInput.quote(text));
        }
        Range.Builder range = Range.newBuilder().setField(text.substring(0, sign));
        if (!bounds[0].isEmpty()) {
            range.setMin(Double.parseDouble(bounds[0]));
        }
        return (max.isEmpty() ? range : range.setMax(Double.parseDouble(max))).build();
    }

    /** A list is not split inside double quotes, but its tag keeps them. */
    private static List<String> unquoted(List<String> tags) {
        return tags.stream()
                .map(tag -> tag.replaceFirst("(?s)^\"(.*,.*)\"$", "$1"))
                .toList();
    }
}
