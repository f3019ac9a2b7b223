package io.starling.cluster.node;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.starling.cluster.env.Address;
import io.starling.cluster.env.Disk;
import io.starling.cluster.env.Level;
import io.starling.cluster.sim.SimNode;
import io.starling.cluster.sim.World;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;

/** The data folders that a release has left in an archive, on simulated disks, and the level that each is marked with. */
final class OldFolders {
    private static final String IDENTITY = "identity";
    private static final Map<String, Integer> SLOTS = Map.of(
            "agent",
            Address.AGENT,
            "sequencer",
            Address.SEQUENCER,
            "ledger",
            Address.LEDGER,
            "maps",
            SimNode.MAP_FOLDER);

    /** By node. */
    final Map<String, Integer> levels = new TreeMap<>();

    OldFolders(World world, Path archive) {
        Map<String, byte[]> files = unzip(archive);
        files.forEach((path, bytes) -> {
            if (path.endsWith(IDENTITY)) {
                List<String> values = new String(bytes, ISO_8859_1)
                        .lines()
                        .map(line -> line.substring(line.indexOf('=') + 1))
                        .toList();
                levels.put(values.get(2), Math.max(Level.FIVE, Integer.parseInt(values.get(0))));
                load(world.node(values.get(2)), files, path.substring(0, path.length() - IDENTITY.length()));
            }
        });
    }

    List<String> nodes() {
        return List.copyOf(levels.keySet());
    }

    /** For a release with this newest level. A node that the archive lacks has a new folder. */
    Level levelOf(String node, int newest) {
        return new Level("r" + newest, newest, levels.getOrDefault(node, Level.FIVE), level -> levels.put(node, level));
    }

    private static void load(SimNode node, Map<String, byte[]> files, String folder) {
        SLOTS.forEach((actor, slot) -> files.forEach((path, bytes) -> {
            if (path.startsWith(folder + actor + "/")) {
                try (Disk.File file = node.disk(slot).open(path.substring(path.lastIndexOf('/') + 1))) {
                    file.write(0, ByteBuffer.wrap(bytes));
                    file.sync();
                }
            }
        }));
    }

    private static Map<String, byte[]> unzip(Path archive) {
        Map<String, byte[]> files = new LinkedHashMap<>();
        try (var zip = new ZipInputStream(Files.newInputStream(archive))) {
            for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
                files.put(entry.getName(), zip.readAllBytes());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return files;
    }
}
