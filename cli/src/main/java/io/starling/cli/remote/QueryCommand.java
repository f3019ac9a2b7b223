package io.starling.cli.remote;

import io.starling.api.v1.Query;
import io.starling.server.api.json.ResultWriter;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(name = "query", description = "Answers a query once, as a line of JSON.")
public final class QueryCommand implements Callable<Integer> {
    @Mixin
    ServerOptions server = new ServerOptions();

    @Mixin
    QueryOptions options = new QueryOptions();

    @Override
    public Integer call() throws IOException {
        Query query = options.query();
        try (var client = server.connectBriefly();
                var json = Output.json()) {
            new ResultWriter(json).answer(query, ServerOptions.await(client.query(query)));
        }
        return 0;
    }
}
