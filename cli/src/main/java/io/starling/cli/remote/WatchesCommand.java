package io.starling.cli.remote;

import com.google.common.base.Ascii;
import io.starling.api.v1.ListedWatch;
import io.starling.api.v1.WatchList;
import io.starling.model.WatchLists;
import io.starling.server.api.json.WatchListJson;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "watches",
        description = "Lists the space's dearest standing queries, or ends one. Needs the admin role.")
public final class WatchesCommand implements Callable<Integer> {
    private static final int MOST_DEFINITION_CHARS = 120;

    @Option(names = "--limit", paramLabel = "N", description = "List so many. Default: 20.")
    int limit = 20;

    @Option(names = "--json", description = "Print what GET /v1/watches gives.")
    boolean json;

    @Option(names = "--end", paramLabel = "ID", description = "End this one. Its subscriber gets an error.")
    @Nullable
    String ended;

    @Mixin
    ServerOptions server = new ServerOptions();

    @Override
    public Integer call() throws IOException {
        try (var client = server.connectBriefly()) {
            if (ended != null) {
                ServerOptions.await(client.endWatch(ended));
                System.out.println("Ended " + ended + ".");
            } else {
                WatchList list = ServerOptions.await(client.listWatches(WatchLists.limit(limit)));
                System.out.print(json ? new String(WatchListJson.of(list), StandardCharsets.UTF_8) : toTable(list));
            }
        }
        return 0;
    }

    private static String toTable(WatchList list) {
        List<List<String>> rows =
                new ArrayList<>(List.of(List.of("ID", "CORES", "STATE", "CALLER", "NAME", "DEFINITION")));
        for (ListedWatch watch : list.getWatchesList()) {
            rows.add(List.of(
                    watch.getId(),
                    String.format(Locale.ROOT, "%.6f", watch.getCores()),
                    watch.getState()
                            + (watch.hasStaleBecause()
                                    ? " (" + watch.getStaleBecause().getCause() + ")"
                                    : ""),
                    watch.getCaller().isEmpty() ? "-" : watch.getCaller(),
                    watch.getName(),
                    Ascii.truncate(WatchListJson.of(watch.getDefinition()), MOST_DEFINITION_CHARS, "...")));
        }
        String missing = String.join(", ", list.getUnansweredList());
        return (list.getWatchesCount() == 0 ? "" : Columns.align(rows))
                + list.getWatchesCount() + " of " + list.getTotal() + " watches."
                + (missing.isEmpty() ? "" : " No answer from " + missing + ".") + "\n";
    }
}
