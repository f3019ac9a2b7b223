package io.starling.server.disk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.starling.cluster.env.Disk;
import io.starling.cluster.ledger.rows.DiskFormat;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** A node's folder: locked against a second process, marked with its owner, and divided among the actors. */
public final class DataFolder implements AutoCloseable {
    private static final List<String> READABLE_FORMATS = IntStream.rangeClosed(1, DiskFormat.CURRENT)
            .mapToObj(Integer::toString)
            .toList();
    private static final String IDENTITY_FILE = "identity";
    private static final Pattern FORMAT_LINE = Pattern.compile("format=(\\d+)\n");
    private static final Pattern OWNER_LINES = Pattern.compile("cluster=(\\p{Graph}+)\nnode=(\\p{Graph}+)\n");

    /** A process that was just killed keeps its lock until the kernel has freed its memory. */
    private static final long LOCK_WAIT_NANOS = TimeUnit.SECONDS.toNanos(3);

    private final Path folder;
    private final FileChannel lock;
    private final String identity;

    private DataFolder(Path folder, FileChannel lock, String identity) {
        this.folder = folder;
        this.lock = lock;
        this.identity = identity;
    }

    /** Opens the folder, and claims it for this node if it is new. */
    public static DataFolder open(Path folder, String cluster, String node) throws IOException {
        FileDisk top = new FileDisk(folder);
        FileChannel lock = FileChannel.open(folder.resolve("lock"), CREATE, WRITE);
        try {
            awaitLock(lock, folder);
            Path file = folder.resolve(IDENTITY_FILE);
            String identity = "format=" + DiskFormat.CURRENT + "\ncluster=" + cluster + "\nnode=" + node + "\n";
            if (Files.exists(file)) {
                checkIdentity(folder, cluster, node);
            } else {
                top.replace(IDENTITY_FILE, identity.getBytes(ISO_8859_1));
            }
            return new DataFolder(folder, lock, identity);
        } catch (IOException | RuntimeException e) {
            lock.close();
            throw e;
        }
    }

    /** Whether an earlier release can still open the folder. No actor may write to it before {@link #adoptFormat}. */
    public boolean isOfEarlierFormat() throws IOException {
        return !Files.readString(folder.resolve(IDENTITY_FILE), ISO_8859_1).equals(identity);
    }

    /** Closes the folder to earlier releases, which would misread what this one adds. */
    public void adoptFormat() {
        new FileDisk(folder).replace(IDENTITY_FILE, identity.getBytes(ISO_8859_1));
    }

    public Disk diskOf(String actor) {
        return new FileDisk(folder.resolve(actor));
    }

    @Override
    public void close() throws IOException {
        lock.close();
    }

    private static void awaitLock(FileChannel lock, Path folder) throws IOException {
        long startNanos = System.nanoTime();
        while (lock.tryLock() == null) {
            if (System.nanoTime() - startNanos > LOCK_WAIT_NANOS) {
                throw new IOException("Another process is using " + folder + ". Give each node its own folder.");
            }
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(20));
        }
    }

    private static void checkIdentity(Path folder, String cluster, String node) throws IOException {
        Path file = folder.resolve(IDENTITY_FILE);
        String text = Files.readString(file, ISO_8859_1);
        Matcher format = FORMAT_LINE.matcher(text);
        boolean hasFormat = format.lookingAt();
        if (hasFormat && !READABLE_FORMATS.contains(format.group(1))) {
            throw new IOException(folder + " has format " + format.group(1) + ", and this release reads up to format "
                    + DiskFormat.CURRENT + ". Run the release that wrote it.");
        }
        Matcher owner = OWNER_LINES.matcher(hasFormat ? text.substring(format.end()) : "");
        if (!owner.matches()) {
            throw new IOException(file + " is corrupt. If the other nodes are healthy, empty " + folder
                    + " and start again: the node then gets its data from them.");
        }
        if (!owner.group(1).equals(cluster) || !owner.group(2).equals(node)) {
            throw new IOException(folder + " belongs to node " + owner.group(2) + " of the cluster '" + owner.group(1)
                    + "', and this is node " + node + " of '" + cluster + "'. Use those names, or another folder.");
        }
    }
}
