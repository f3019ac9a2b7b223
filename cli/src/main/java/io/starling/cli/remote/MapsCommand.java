package io.starling.cli.remote;

import com.google.protobuf.UnsafeByteOperations;
import io.starling.api.v1.MapInfo;
import io.starling.cli.maps.MapSource;
import io.starling.model.BadInput;
import io.starling.model.MapRules;
import io.starling.roads.Profile;
import io.starling.roads.RoadMap;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "maps", description = "Puts, lists and deletes the road maps by which nearest queries can rank.")
public final class MapsCommand {
    private static final String SOURCE = "An .osm.pbf, .osm, .osm.gz or .osm.bz2 file, or what `maps build` has made.";

    static final class Traveller {
        @Option(names = "--profile", paramLabel = "car|bike|foot", description = "Who travels on it. Default: car.")
        Optional<String> word = Optional.empty();

        Optional<Profile> profile() {
            return word.map(given -> Arrays.stream(Profile.values())
                    .filter(profile -> profile.word().equals(given))
                    .findAny()
                    .orElseThrow(() ->
                            BadInput.of("--profile must be car, bike or foot, but is %s", BadInput.quote(given))));
        }
    }

    @Command(name = "list", description = "Shows the space's maps.")
    int list(@Mixin ServerOptions server) {
        try (var client = server.connectBriefly()) {
            print(ServerOptions.await(client.maps().list()));
        }
        return 0;
    }

    @Command(name = "put", description = "Adds or replaces a map, and returns once queries can use it.")
    int put(
            @Mixin ServerOptions server,
            @Mixin Traveller traveller,
            @Parameters(index = "0", paramLabel = "NAME", description = "Such as city.") String name,
            @Parameters(index = "1", paramLabel = "FILE", description = SOURCE) Path file)
            throws IOException {
        MapRules.checkName(name);
        RoadMap map = MapSource.read(file, traveller.profile());
        try (var client = server.connectBriefly()) {
            print(List.of(ServerOptions.await(client.maps().put(name, UnsafeByteOperations.unsafeWrap(map.file())))));
        }
        return 0;
    }

    @Command(
            name = "build",
            description = "Makes a map's file without a cluster, for a later put or for PUT /v1/maps/NAME.")
    int build(
            @Mixin Traveller traveller,
            @Parameters(index = "0", paramLabel = "FILE", description = SOURCE) Path file,
            @Parameters(index = "1", paramLabel = "OUTPUT", description = "A file that does not exist yet.")
                    Path output)
            throws IOException {
        if (Files.exists(output)) {
            throw BadInput.of("%s exists already; remove it, or name another file", output);
        }
        RoadMap map = MapSource.read(file, traveller.profile());
        try (FileChannel channel = FileChannel.open(output, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE)) {
            for (ByteBuffer rest = map.file(); rest.hasRemaining(); ) {
                channel.write(rest);
            }
        }
        System.out.printf(
                "Built %s, of %s roads and %s.%n",
                RoadMap.text(map.hash()),
                StatusReport.count(map.edges()),
                size(map.file().limit()));
        return 0;
    }

    @Command(name = "delete", description = "Removes a map. Queries that name it then fail.")
    int delete(
            @Mixin ServerOptions server, @Parameters(paramLabel = "NAME", description = "Such as city.") String name) {
        MapRules.checkName(name);
        try (var client = server.connectBriefly()) {
            if (!ServerOptions.await(client.maps().delete(name))) {
                throw new BadInput(MapRules.unknown(name));
            }
        }
        System.out.println("Deleted " + name + ".");
        return 0;
    }

    private static void print(List<MapInfo> maps) {
        List<List<String>> rows = new ArrayList<>(List.of(List.of("MAP", "PROFILE", "HASH", "SIZE", "STATE")));
        maps.forEach(map ->
                rows.add(List.of(map.getName(), map.getProfile(), map.getHash(), size(map.getBytes()), state(map))));
        System.out.print(Columns.align(rows));
    }

    private static String state(MapInfo map) {
        if (map.getLost()) {
            return "on no running node; put it again";
        }
        String spread = map.getNodesLacking() == 0 ? "ready" : "on all nodes but " + map.getNodesLacking();
        return map.getOldRules() ? spread + ", but built by old rules; put its extract again" : spread;
    }

    private static String size(long bytes) {
        return String.format(Locale.ROOT, "%,.1f MB", Math.max(0.1, bytes / 1e6));
    }
}
