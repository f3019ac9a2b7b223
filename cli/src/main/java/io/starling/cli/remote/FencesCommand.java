package io.starling.cli.remote;

import com.google.common.collect.Lists;
import io.starling.api.v1.Fence;
import io.starling.api.v1.FenceDelete;
import io.starling.api.v1.FenceOp;
import io.starling.cli.fences.FenceFile;
import io.starling.cli.fences.FenceLoad;
import io.starling.cli.fences.Namesakes;
import io.starling.cli.trace.InputFile;
import io.starling.client.StarlingClient;
import io.starling.model.BadInput;
import io.starling.server.api.json.ByteBuilder;
import io.starling.server.api.json.FenceJson;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.apache.commons.io.function.IOConsumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "fences", description = "Loads, lists and deletes the fences that the cluster stores.")
public final class FencesCommand {
    /** What a GeoJSON file does not say of its fences. */
    static final class ForFeatures extends FilterOptions {
        @Option(names = "--channel", paramLabel = "NAME", required = true, description = "Where their events are read.")
        String channel = "";

        @Option(
                names = "--name-property",
                paramLabel = "NAME",
                description = "Names each fence. Default: its id, or else name.")
        @Nullable
        String nameProperty;

        @Option(
                names = "--fence-version",
                paramLabel = "N",
                description = "Default: the cluster's time, so a later load wins.")
        @Nullable
        Long version;

        @Option(names = "--meters", paramLabel = "M", description = "The radius of the fence around a point.")
        @Nullable
        Double meters;

        @Option(
                names = "--leave-after",
                paramLabel = "SECONDS",
                description = "An object that is back by then never left.")
        double leaveAfter;

        @Option(names = "--dwell", paramLabel = "SECONDS", description = "Tell when a visit has lasted so long.")
        @Nullable
        Double dwell;

        @Option(names = "--cross", description = "Tell when an object passes through between two fixes.")
        boolean cross;

        @Option(
                names = "--replace",
                description = "Also replace fences of other channels, and numbered ones with other shapes.")
        boolean replace;

        Fence template() {
            var fence = Fence.newBuilder()
                    .setChannel(channel)
                    .setVersion(version == null ? 0 : version)
                    .setLeaveAfterSeconds(leaveAfter)
                    .setCross(cross);
            if (filter().getSerializedSize() > 0) {
                fence.setFilter(filter());
            }
            Optional.ofNullable(meters)
                    .ifPresent(radius -> fence.getCircleBuilder().setMeters(radius));
            Optional.ofNullable(dwell).ifPresent(fence::setDwellSeconds);
            return fence.build();
        }
    }

    @Command(name = "load", description = "Checks a whole file, and then stores its fences.")
    int load(
            @Parameters(paramLabel = "FILE", description = "GeoJSON, or JSON Lines as for /v1/fences.") Path file,
            @ArgGroup(exclusive = false, heading = "For GeoJSON:%n") @Nullable ForFeatures given,
            @Option(names = "--check", description = "Only print the fences. This needs no cluster.") boolean check,
            @Mixin ServerOptions server)
            throws IOException {
        byte[] content = InputFile.read(file).content();
        if (FenceFile.hasOperations(content) == (given != null)) {
            throw new BadInput(
                    given == null
                            ? "the file has no operations. If it is GeoJSON, name its fences' --channel"
                            : "the file has operations, which take no options such as --channel");
        }
        List<FenceOp> ops = given == null
                ? FenceFile.operations(content)
                : FenceFile.features(content, given.template(), given.nameProperty, System.err::println);
        if (ops.isEmpty()) {
            throw new BadInput("the file has no fences");
        }
        if (check) {
            print(ops);
            return 0;
        }
        try (var client = server.connect()) {
            if (given != null && !given.replace) {
                var namesakes = new Namesakes(ops);
                forEachPage(client, page -> page.forEach(namesakes::check));
            }
            if (given != null && given.version == null) {
                long now = ServerOptions.await(client.status()).getSnapshot();
                ops.replaceAll(op -> FenceOp.newBuilder()
                        .setPut(op.getPut().toBuilder().setVersion(now))
                        .build());
            }
            return send(client, ops);
        }
    }

    @Command(name = "list", description = "Prints all fences as JSON Lines, which load takes.")
    int list(
            @Option(names = "--at", paramLabel = "LON,LAT", description = "Only those whose shape holds this place.")
                    @Nullable
                    String at,
            @Mixin ServerOptions server)
            throws IOException {
        IOConsumer<List<Fence>> printer = page -> print(Lists.transform(
                page, fence -> FenceOp.newBuilder().setPut(fence).build()));
        double[] place = at == null ? null : QueryOptions.numbers(at, "--at LON,LAT", 2);
        try (var client = server.connect()) {
            if (place == null) {
                forEachPage(client, printer);
            } else {
                printer.accept(client.fences().at(place[0], place[1]).join());
            }
        }
        return 0;
    }

    private static void forEachPage(StarlingClient client, IOConsumer<List<Fence>> action) throws IOException {
        for (List<Fence> page = client.fences().list("").join(); !page.isEmpty(); ) {
            action.accept(page);
            page = client.fences().list(page.get(page.size() - 1).getName()).join();
        }
    }

    @Command(name = "delete", description = "Deletes fences. Each of their members gets a leave.")
    int delete(
            @Parameters(paramLabel = "NAME", arity = "1..*", description = "One or more.") List<String> names,
            @Mixin ServerOptions server) {
        try (var client = server.connect()) {
            List<FenceOp> ops = new ArrayList<>();
            for (String name : names) {
                Fence stored = ServerOptions.await(client.fences().get(name))
                        .orElseThrow(
                                () -> BadInput.of("there is no fence %s, so none was deleted", BadInput.quote(name)));
                var delete = FenceDelete.newBuilder().setName(name).setVersion(stored.getVersion() + 1);
                ops.add(FenceOp.newBuilder().setDelete(delete).build());
            }
            return send(client, ops);
        }
    }

    private static int send(StarlingClient client, List<FenceOp> ops) {
        var load = new FenceLoad(client.fences());
        load.send(ops, Output.progress());
        System.out.println("Fences: " + load.outcomes());
        load.superseded().forEach(System.err::println);
        return load.superseded().isEmpty() ? 0 : 1;
    }

    private static void print(List<FenceOp> ops) throws IOException {
        var out = new BufferedOutputStream(Output.jsonLines());
        var line = new ByteBuilder();
        for (FenceOp op : ops) {
            FenceJson.operation(op, line.clear());
            out.write(line.array(), 0, line.size());
        }
        out.flush();
    }
}
