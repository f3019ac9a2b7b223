package io.starling.cli.remote;

import io.starling.api.v1.MapInfo;
import java.util.List;
import java.util.Optional;

/** A backup only names its maps. These are the ones that the restored space lacks, or has in another form. */
final class UnrestoredMaps {
    private UnrestoredMaps() {}

    /** A line for each, with the command that puts it. The space's name is empty for the one that commands use anyway. */
    static List<String> inWords(List<MapInfo> saved, List<MapInfo> present, String space) {
        return saved.stream()
                .flatMap(map -> difference(map, present).stream()
                        .map(words ->
                                "%s A backup holds no maps. Put the one with the hash %s again: starling maps put %s FILE --profile %s%s"
                                        .formatted(
                                                words,
                                                map.getHash(),
                                                map.getName(),
                                                map.getProfile(),
                                                space.isEmpty() ? "" : " --space " + space)))
                .toList();
    }

    private static Optional<String> difference(MapInfo saved, List<MapInfo> present) {
        Optional<MapInfo> here = present.stream()
                .filter(map -> map.getName().equals(saved.getName()) && !map.getLost())
                .findAny();
        if (here.isEmpty()) {
            return Optional.of("The map " + saved.getName() + " is missing.");
        }
        return here.map(MapInfo::getHash)
                .filter(hash -> !hash.equals(saved.getHash()))
                .map(hash -> "The map " + saved.getName() + " is another one here, with the hash " + hash + ".");
    }
}
