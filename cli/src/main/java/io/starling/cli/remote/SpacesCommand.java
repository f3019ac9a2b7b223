package io.starling.cli.remote;

import io.starling.api.v1.DeleteSpaceRequest;
import io.starling.api.v1.Space;
import io.starling.api.v1.SpaceUse;
import io.starling.model.BadInput;
import io.starling.model.SpaceRules;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "spaces", description = "Lists, makes and deletes spaces. Each is a fleet with its own ids and limits.")
public final class SpacesCommand {
    static final String HEADINGS = "SPACE|IDS|WRITES/S|STANDING QUERIES|FENCES|REFUSALS/S";

    static final class Limits {
        @Option(names = "--max-ids", paramLabel = "N", description = "With those that are gone but not forgotten.")
        Optional<Long> ids = Optional.empty();

        @Option(names = "--writes-per-second", paramLabel = "N", description = "At all gateways together.")
        Optional<Long> writes = Optional.empty();

        @Option(names = "--standing-queries", paramLabel = "N", description = "At all gateways together.")
        Optional<Long> queries = Optional.empty();
    }

    @Command(name = "list", description = "Shows what each space uses, and its limits.")
    int list(@Mixin ServerOptions server) {
        try (var client = server.in("").connectBriefly()) {
            print(ServerOptions.await(client.spaces().list()));
        }
        return 0;
    }

    @Command(
            name = "put",
            description = "Makes a space, or replaces all its limits. One that is left out does not apply.")
    int put(
            @Mixin ServerOptions server,
            @Mixin Limits limits,
            @Parameters(paramLabel = "NAME", description = "Such as couriers.") String name) {
        Space.Builder space = Space.newBuilder().setName(name);
        limits.ids.ifPresent(space::setMaxIds);
        limits.writes.ifPresent(space::setWritesPerSecond);
        limits.queries.ifPresent(space::setStandingQueries);
        SpaceRules.check(space.build());
        try (var client = server.in("").connectBriefly()) {
            print(List.of(ServerOptions.await(client.spaces().put(space.build()))));
        }
        return 0;
    }

    @Command(name = "delete", description = "Removes a space with its objects, fences, channels and sources, for good.")
    int delete(
            @Mixin ServerOptions server,
            @Parameters(paramLabel = "NAME", description = "Any but default.") String name) {
        SpaceRules.check(DeleteSpaceRequest.newBuilder().setName(name).build());
        try (var client = server.in("").connectBriefly()) {
            if (!ServerOptions.await(client.spaces().delete(name))) {
                throw BadInput.of("there is no space %s; `starling spaces list` has the names", BadInput.quote(name));
            }
        }
        System.out.println("Deleted " + name + ".");
        return 0;
    }

    static List<String> row(Space space) {
        SpaceUse use = space.getUse();
        return List.of(
                space.getName(),
                ofLimit(use.getIds(), space.hasMaxIds(), space.getMaxIds()),
                ofLimit(use.getWritesPerSecond(), space.hasWritesPerSecond(), space.getWritesPerSecond()),
                ofLimit(use.getStandingQueries(), space.hasStandingQueries(), space.getStandingQueries()),
                StatusReport.count(use.getFences()),
                StatusReport.count(use.getRefusalsPerSecond()));
    }

    /** A name as a table of several spaces has it. */
    static String named(String space, String name) {
        return space.isEmpty() || space.equals(SpaceRules.DEFAULT) ? name : name + " in " + space;
    }

    private static String ofLimit(long use, boolean limited, long limit) {
        return StatusReport.count(use) + (limited ? " of " + StatusReport.count(limit) : "");
    }

    private static void print(List<Space> spaces) {
        List<List<String>> rows = new ArrayList<>(List.of(List.of(HEADINGS.split("\\|"))));
        spaces.forEach(space -> rows.add(row(space)));
        System.out.print(Columns.align(rows));
    }
}
