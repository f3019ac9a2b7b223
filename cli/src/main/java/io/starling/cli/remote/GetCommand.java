package io.starling.cli.remote;

import io.starling.api.v1.GetReply;
import io.starling.model.BadInput;
import io.starling.server.api.json.ResultWriter;
import java.io.IOException;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "get", description = "Shows one object, as a line of JSON. Exits with 3 if it is absent.")
public final class GetCommand implements Callable<Integer> {
    private static final int ABSENT = 3;

    @Mixin
    ServerOptions server = new ServerOptions();

    @Parameters(paramLabel = "ID", description = "The object's id.")
    String id = "";

    @Option(names = "--absent", description = "Shows an expired object too, at its last place.")
    boolean absent;

    @Override
    public Integer call() throws IOException {
        try (var client = server.connectBriefly();
                var json = Output.json()) {
            GetReply reply = ServerOptions.await(client.get(id, absent));
            if (!reply.hasObject() && !reply.hasExpired()) {
                System.err.println("starling get: " + BadInput.quote(id) + " is absent at snapshot "
                        + reply.getSnapshot() + ": it never reported, was removed, or has expired");
                return ABSENT;
            }
            new ResultWriter(json).object(reply);
        }
        return 0;
    }
}
