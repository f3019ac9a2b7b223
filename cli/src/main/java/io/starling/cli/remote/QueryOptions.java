package io.starling.cli.remote;

import com.google.common.primitives.Doubles;
import io.starling.api.v1.Area;
import io.starling.api.v1.Query;
import io.starling.api.v1.Road;
import io.starling.cli.trace.InputFile;
import io.starling.client.Queries;
import io.starling.model.BadInput;
import io.starling.model.Includes;
import io.starling.model.QueryRules;
import io.starling.server.api.json.QueryReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A query, given as the JSON of the HTTP interface or as options. */
final class QueryOptions {
    private static final int DEFAULT_K = 5;

    @Parameters(arity = "0..1", paramLabel = "JSON", description = "The query as for POST /v1/query.")
    @Nullable
    String json;

    @Option(names = "--nearest", paramLabel = "LON,LAT", description = "The objects nearest to this place.")
    @Nullable
    String nearest;

    @Option(
            names = {"-k", "--k"},
            paramLabel = "K",
            description = "How many nearest. Default: " + DEFAULT_K + ".")
    @Nullable
    Integer k;

    @Option(names = "--max-meters", paramLabel = "METERS", description = "How far the nearest may be.")
    @Nullable
    Double maxMeters;

    @Option(
            names = "--road",
            paramLabel = "MAP",
            description = "Rank the nearest by their way on this map, up to --max-seconds or --max-meters.")
    @Nullable
    String road;

    @Option(names = "--max-seconds", paramLabel = "SECONDS", description = "With --road: how long their way may take.")
    @Nullable
    Double maxSeconds;

    @Option(names = "--circle", paramLabel = "LON,LAT,METERS", description = "The objects in this circle.")
    @Nullable
    String circle;

    @Option(
            names = "--within",
            paramLabel = "FILE",
            description = "The objects in the area of this GeoJSON file. May go with --nearest.")
    @Nullable
    Path within;

    @Option(names = "--id", paramLabel = "ID", description = "This object, wherever it is. May be repeated.")
    String @Nullable [] ids;

    @Option(names = "--count", description = "For a circle or an area: only how many.")
    boolean count;

    @Mixin
    FilterOptions filter = new FilterOptions();

    @Option(
            names = "--include",
            paramLabel = "fields|speed|heading",
            split = ",",
            description = "Show these values of each object too.")
    List<String> include = new ArrayList<>();

    @Option(names = "--exclude", paramLabel = "ID", description = "Leave this object out. May be repeated.")
    List<String> exclude = new ArrayList<>();

    @Option(names = "--ahead", paramLabel = "SECONDS", description = "Where objects will be this much later.")
    @Nullable
    Double aheadSeconds;

    @Option(names = "--max-age", paramLabel = "SECONDS", description = "Only objects whose last report is no older.")
    @Nullable
    Double maxAgeSeconds;

    Query query() throws IOException {
        if (Stream.of(json, nearest, circle, nearest == null ? within : null, ids)
                        .filter(Objects::nonNull)
                        .count()
                != 1) {
            throw new BadInput("Give one of --nearest, --circle, --within, --id, or the query as JSON");
        }
        Query.Builder query = shape().addAllExclude(exclude);
        if ((k != null || maxMeters != null || road != null) && !query.hasNearest()) {
            throw new BadInput("-k, --road and --max-meters belong to a nearest query");
        }
        if (k != null) {
            query.getNearestBuilder().setK(Math.max(0, k));
        }
        if (road != null || maxSeconds != null) {
            query.getNearestBuilder().setRoad(road());
        } else if (maxMeters != null) {
            query.getNearestBuilder().setMaxMeters(maxMeters);
        }
        if (count) {
            query.setCount(true);
        }
        if (aheadSeconds != null) {
            query.setAheadSeconds(aheadSeconds);
        }
        query.mergeFilter(filter.filter());
        if (maxAgeSeconds != null) {
            query.getFilterBuilder().setMaxAgeSeconds(maxAgeSeconds);
        }
        include.forEach(word -> query.addInclude(Includes.named(word)));
        QueryRules.check(query.build());
        return query.build();
    }

    private Road.Builder road() {
        if (road != null && maxSeconds != null && maxMeters == null) {
            return Road.newBuilder().setMap(road).setBy(Road.By.SECONDS).setMax(maxSeconds);
        } else if (road != null && maxSeconds == null && maxMeters != null) {
            return Road.newBuilder().setMap(road).setBy(Road.By.METERS).setMax(maxMeters);
        }
        throw new BadInput("A query by road takes --road, and one of --max-seconds and --max-meters");
    }

    private Query.Builder shape() throws IOException {
        if (nearest != null) {
            double[] place = numbers(nearest, "--nearest LON,LAT", 2);
            Query.Builder query = Queries.nearest(place[0], place[1], DEFAULT_K);
            if (within != null) {
                query.getNearestBuilder().setWithin(area(within));
            }
            return query;
        }
        if (circle != null) {
            double[] values = numbers(circle, "--circle LON,LAT,METERS", 3);
            return Queries.circle(values[0], values[1], values[2]);
        }
        if (ids != null) {
            return Queries.ids(ids);
        }
        if (within != null) {
            return Query.newBuilder().setWithin(area(within));
        }
        return QueryReader.parse(Objects.requireNonNull(json).getBytes(StandardCharsets.UTF_8)).toBuilder();
    }

    private static Area area(Path file) throws IOException {
        return QueryReader.parseArea(InputFile.read(file).content());
    }

    static double[] numbers(String text, String form, int count) {
        List<Double> numbers =
                Arrays.stream(text.split(",", -1)).map(Decimals::tryParse).toList();
        if (numbers.size() != count || numbers.stream().anyMatch(Objects::isNull)) {
            throw BadInput.of("%s takes %d numbers with commas between, not %s", form, count, BadInput.quote(text));
        }
        return Doubles.toArray(numbers);
    }
}
