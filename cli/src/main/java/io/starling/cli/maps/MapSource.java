package io.starling.cli.maps;

import io.starling.model.BadInput;
import io.starling.model.MapRules;
import io.starling.roads.MapBuilder;
import io.starling.roads.Profile;
import io.starling.roads.RoadMap;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.logging.Level;
import java.util.logging.Logger;
import java.util.stream.Stream;

/** Gives the map of a user's file, which is an OpenStreetMap extract or a map that was built earlier. */
public final class MapSource {
    /** GraphHopper would warn of odd tags, and Protobuf that the classes for PBF are old. */
    private static final List<Logger> LIBRARIES = Stream.of("com.graphhopper", "com.google.protobuf")
            .map(Logger::getLogger)
            .toList();

    private MapSource() {}

    /** Throws {@link BadInput} if the file is of no use. An extract is read for cars, unless a profile is given. */
    public static RoadMap read(Path file, Optional<Profile> profile) throws IOException {
        try {
            if (!Files.isRegularFile(file)) {
                throw new BadInput(
                        Files.exists(file)
                                ? "it is read twice, so it must be a regular file"
                                : "there is no such file");
            } else if (Files.size(file) == 0) {
                throw new BadInput("it is empty");
            }
            byte[] start;
            try (InputStream in = Files.newInputStream(file)) {
                start = in.readNBytes(16);
            }
            return RoadMap.beginsLikeOne(start)
                    ? built(file, profile)
                    : draft(file, profile.orElse(Profile.CAR)).buildFromExtract();
        } catch (OutOfMemoryError full) {
            throw BadInput.of(
                    "cannot use %s: it is too large for a heap of %d MiB; cut a smaller extract, or give more with STARLING_JAVA_OPTS=-Xmx",
                    file, Runtime.getRuntime().maxMemory() >> 20);
        } catch (BadInput bad) {
            throw BadInput.of("cannot use %s: %s", file, bad.getMessage());
        }
    }

    /** The extract takes no more memory once this returns. */
    private static MapBuilder draft(Path file, Profile profile) throws IOException {
        LIBRARIES.forEach(logger -> logger.setLevel(Level.OFF));
        Extract extract = Extract.read(file);
        var signs = new Signs(profile, extract);
        var streets = new Streets(extract, signs);
        return Turns.draft(streets, new Bans(extract, signs, streets), profile);
    }

    private static RoadMap built(Path file, Optional<Profile> profile) throws IOException {
        MapRules.checkSize(Files.size(file));
        try (FileChannel channel = FileChannel.open(file)) {
            RoadMap map = RoadMap.open(channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size()));
            if (profile.orElse(map.profile()) != map.profile()) {
                throw BadInput.of(
                        "it was built for the profile %s", map.profile().word());
            }
            return map;
        }
    }
}
