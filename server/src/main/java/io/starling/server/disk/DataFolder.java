package io.starling.server.disk;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.hash.Hashing;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.starling.cluster.env.Disk;
import io.starling.cluster.env.Level;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.slf4j.LoggerFactory;

/** A node's folder: locked against a second process, marked with its owner, and divided among the actors. */
public final class DataFolder implements AutoCloseable {
    private static final List<String> READABLE_FORMATS = IntStream.rangeClosed(1, Level.ofThisRelease())
            .mapToObj(Integer::toString)
            .toList();
    private static final String IDENTITY_FILE = "identity";

    /** Their files are large, and their owners reread them. */
    private static final List<String> LARGE = List.of("ledger", "maps");

    private static final Pattern FORMAT_LINE = Pattern.compile("format=(\\d+)\n");
    private static final Pattern OWNER_LINES = Pattern.compile("cluster=(\\p{Graph}+)\nnode=(\\p{Graph}+)\n");

    /** A process that was just killed keeps its lock until the kernel has freed its memory. */
    private static final long LOCK_WAIT_NANOS = TimeUnit.SECONDS.toNanos(3);

    private static final long REREAD_SECONDS = 5;

    private final ScheduledExecutorService rereading = Executors.newSingleThreadScheduledExecutor(
            new ThreadFactoryBuilder().setDaemon(true).setNameFormat("identity").build());
    private final FileDisk top;
    private final Path folder;
    private final FileChannel lock;
    private final String ownerLines;
    private final Map<String, MirroredDisk> mirrored = new ConcurrentHashMap<>();
    private int format;

    private DataFolder(Path folder, FileDisk top, FileChannel lock, String ownerLines) {
        this.top = top;
        this.folder = folder;
        this.lock = lock;
        this.ownerLines = ownerLines;
    }

    /** Opens the folder, and claims it for this node if it is new. */
    public static DataFolder open(Path folder, String cluster, String node) throws IOException {
        FileDisk top = new FileDisk(folder);
        FileChannel lock = FileChannel.open(folder.resolve("lock"), CREATE, WRITE);
        try {
            awaitLock(lock, folder);
            var opened = new DataFolder(folder, top, lock, "cluster=" + cluster + "\nnode=" + node + "\n");
            if (top.list().contains(IDENTITY_FILE)) {
                opened.format = checkIdentity(folder, cluster, node);
            } else {
                // Any later level is for its cluster to say, which may run an earlier release.
                opened.raiseTo(Level.FIVE);
            }
            var unused = opened.rereading.scheduleWithFixedDelay(
                    opened::mend, REREAD_SECONDS, REREAD_SECONDS, TimeUnit.SECONDS);
            return opened;
        } catch (IOException | RuntimeException e) {
            lock.close();
            throw e;
        }
    }

    /** Whether it is from before the first level. Its node converts it, after {@link #adopt}. */
    public boolean isOfEarlierFormat() {
        return format < Level.FIVE;
    }

    /** Whether this release does not run at its level. */
    public boolean isOutdated() {
        return !Level.runsAt(Level.ofThisRelease(), format);
    }

    /** Comes before any actor writes. Until then, a folder that is not new stays as it was. */
    public void adopt() {
        Reserve.atStart(top, top.freeBytes());
        if (isOfEarlierFormat()) {
            raiseTo(Level.FIVE);
        }
    }

    /** The node's level, which is the folder's format. A node has one, so call this once. */
    public Level level(String release) {
        return new Level(release, Level.ofThisRelease(), format, this::raiseTo);
    }

    /** Closes the folder to earlier releases, which would misread what is added from now on. */
    private synchronized void raiseTo(int level) {
        top.replace(IDENTITY_FILE, identityAt(level));
        format = level;
    }

    private byte[] identityAt(int level) {
        return identityText(level, ownerLines).getBytes(ISO_8859_1);
    }

    /** Other nodes take the level for committed. The releases before level 8 allow no further line. */
    private static String identityText(int level, String ownerLines) {
        String text = "format=" + level + "\n" + ownerLines;
        return level < Level.EIGHT ? text : text + "crc32c=" + Hashing.crc32c().hashString(text, ISO_8859_1) + "\n";
    }

    synchronized void mend() {
        mendIdentity();
        for (MirroredDisk disk : mirrored.values()) {
            try {
                if (isInUse()) {
                    disk.mend();
                }
            } catch (UncheckedIOException failure) {
                warnOf(failure);
            }
        }
    }

    private boolean isInUse() {
        return lock.isOpen() && Files.exists(folder.resolve(IDENTITY_FILE));
    }

    private static void warnOf(UncheckedIOException failure) {
        LoggerFactory.getLogger(DataFolder.class).error("{}. Check this node's disk.", failure.getMessage());
    }

    /** Damage to this file would keep the node from its next start. A folder that has been emptied stays so. */
    synchronized void mendIdentity() {
        byte[] right = identityAt(format);
        ByteBuffer found = ByteBuffer.allocate(right.length + 1);
        try (Disk.File file = top.reread(IDENTITY_FILE)) {
            file.read(0, found);
            if (!found.flip().equals(ByteBuffer.wrap(right)) && isInUse()) {
                LoggerFactory.getLogger(DataFolder.class)
                        .error("The file {} is damaged, and is being replaced. Check this node's disk.", IDENTITY_FILE);
                raiseTo(format);
            }
        } catch (UncheckedIOException failure) {
            warnOf(failure);
        }
    }

    public Disk diskOf(String actor) {
        return LARGE.contains(actor)
                ? new FileDisk(folder.resolve(actor))
                : mirrored.computeIfAbsent(actor, name -> new MirroredDisk(new FileDisk(folder.resolve(name))));
    }

    @Override
    public synchronized void close() throws IOException {
        rereading.shutdown();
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

    /** Returns the format. */
    private static int checkIdentity(Path folder, String cluster, String node) throws IOException {
        Path file = folder.resolve(IDENTITY_FILE);
        String text = Files.readString(file, ISO_8859_1);
        Matcher format = FORMAT_LINE.matcher(text);
        boolean hasFormat = format.lookingAt();
        if (hasFormat && !READABLE_FORMATS.contains(format.group(1))) {
            throw new IOException(folder + " has format " + format.group(1) + ", and this release reads up to format "
                    + Level.ofThisRelease() + ". Run the release that wrote it.");
        }
        Matcher owner = OWNER_LINES.matcher(hasFormat ? text.substring(format.end()) : "");
        if (!owner.lookingAt() || !text.equals(identityText(Integer.parseInt(format.group(1)), owner.group()))) {
            throw new IOException(file + " is corrupt. If the other nodes are healthy, empty " + folder
                    + " and start again: the node then gets its data from them.");
        }
        if (!owner.group(1).equals(cluster) || !owner.group(2).equals(node)) {
            throw new IOException(folder + " belongs to node " + owner.group(2) + " of the cluster '" + owner.group(1)
                    + "', and this is node " + node + " of '" + cluster + "'. Use those names, or another folder.");
        }
        return Integer.parseInt(format.group(1));
    }
}
