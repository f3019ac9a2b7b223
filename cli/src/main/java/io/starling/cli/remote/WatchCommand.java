package io.starling.cli.remote;

import com.fasterxml.jackson.core.JsonGenerator;
import io.starling.api.v1.Change;
import io.starling.api.v1.Member;
import io.starling.api.v1.Query;
import io.starling.client.Changes;
import io.starling.client.QueryResult;
import io.starling.client.StandingQuery;
import io.starling.client.StarlingException;
import io.starling.client.WatchListener;
import io.starling.model.Centres;
import io.starling.server.api.json.ResultWriter;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "watch",
        description = "Prints a query's result as a line of JSON whenever it changes, turns stale or is fresh again.")
public final class WatchCommand implements Callable<Integer> {
    @Mixin
    ServerOptions server = new ServerOptions();

    @Mixin
    QueryOptions options = new QueryOptions();

    @Option(names = "--moves", description = "For a circle or an area: also when a member moves inside it.")
    boolean moves;

    @Option(names = "--changes", description = "After the first result, only what entered, moved and left.")
    boolean changesOnly;

    @Option(names = "--seconds", paramLabel = "T", description = "Stop after this long. Default: never.")
    double seconds = Double.POSITIVE_INFINITY;

    @Override
    public Integer call() throws IOException {
        Query query = options.query();
        var end = new CompletableFuture<Integer>();
        try (var client = server.connect()) {
            client.watch("watch", query, moves, new Printer(Output.json(), query, end));
            return ServerOptions.await(end.completeOnTimeout(0, Math.round(seconds * 1000), TimeUnit.MILLISECONDS));
        }
    }

    private final class Printer implements WatchListener {
        private final ResultWriter writer;
        private final boolean measured;
        private final boolean counts;
        private final boolean byRoad;
        private final boolean followsObject;
        private final CompletableFuture<Integer> end;
        private boolean printedStale;

        Printer(JsonGenerator json, Query query, CompletableFuture<Integer> end) {
            this.writer = new ResultWriter(json);
            this.measured = ResultWriter.isMeasured(query);
            this.counts = query.getCount();
            this.byRoad = query.getNearest().hasRoad();
            this.followsObject = Centres.isIn(query);
            this.end = end;
        }

        @Override
        public void onResult(StandingQuery query, Changes changes) {
            if (changes.first() || !changes.isEmpty()) {
                print(query, changes);
            }
        }

        @Override
        public void onStale(StandingQuery query, boolean stale) {
            if (stale != printedStale && query.version() > 0) {
                print(query, null);
            }
        }

        @Override
        public void onError(StandingQuery query, StarlingException error) {
            end.completeExceptionally(error);
        }

        private Change headingOf(QueryResult result) {
            var heading = Change.newBuilder().setMap(result.map()).setOffRoad(result.offRoad());
            return (followsObject ? heading.setCenter(result.center().orElse(Centres.ABSENT)) : heading).build();
        }

        private void print(StandingQuery query, @Nullable Changes changes) {
            long snapshot = query.exactThrough();
            printedStale = query.isStale();
            try {
                writer.startQueryLine(query.name(), null);
                writer.snapshot(snapshot, printedStale);
                if (printedStale) {
                    writer.staleBecause(query.staleBecause());
                }
                if (byRoad || followsObject) {
                    writer.heading(headingOf(query.result()));
                }
                if (counts) {
                    writer.count(query.size());
                } else if (!changesOnly || (changes != null && changes.first())) {
                    writer.members("objects", query.result().members(), snapshot, measured);
                } else if (changes != null) {
                    writer.members("entered", changes.entered(), snapshot, measured);
                    writer.members("moved", changes.moved(), snapshot, measured);
                    writer.texts(
                            "left", changes.left().stream().map(Member::getId).toList());
                }
                writer.endLine();
                writer.flush();
            } catch (IOException e) {
                end.completeExceptionally(new UncheckedIOException("Cannot write the output: " + e.getMessage(), e));
            }
        }
    }
}
