package io.starling.server.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.base.Supplier;
import com.google.common.base.Suppliers;
import com.sun.nio.file.ExtendedOpenOption;
import io.starling.cluster.env.Disk;
import io.starling.cluster.env.ReadOnlyFile;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** A folder of real files. */
public final class FileDisk implements Disk {
    /** The JDK copies a heap buffer through a direct one of the same size, which the thread then keeps for good. */
    private static final int PIECE_BYTES = 256 << 10;

    private static final int BLOCK_BYTES = 4096;

    private final Path folder;
    private final Supplier<ByteBuffer> rereadBuffer = Suppliers.memoize(() -> newBuffer(PIECE_BYTES));

    /** 0 until it is needed. */
    private volatile long storeBlockBytes;

    /** Creates the folder and any missing parents, for its owner alone. What it holds is durable on return. */
    public FileDisk(Path folder) {
        this.folder = folder.toAbsolutePath();
        create();
    }

    void create() {
        run("create", folder, () -> createDurably(folder));
        OwnerOnly.restrict(folder);
        // A process that was killed may have left a rename that can be seen, but that a power cut would still undo.
        run("sync", folder, () -> syncFolder(folder));
    }

    private static void createDurably(Path folder) throws IOException {
        Path parent = folder.getParent();
        if (parent != null && !Files.isDirectory(folder)) {
            createDurably(parent);
            Files.createDirectories(folder, OwnerOnly.FOLDER);
            syncFolder(parent);
        }
    }

    private static void syncFolder(Path folder) throws IOException {
        try (FileChannel channel = FileChannel.open(folder, READ)) {
            channel.force(true);
        }
    }

    @Override
    public long capacityBytes() {
        return folder.toFile().getTotalSpace();
    }

    @Override
    public long freeBytes() {
        return capacityBytes() == 0 ? Long.MAX_VALUE : folder.toFile().getUsableSpace();
    }

    @Override
    public List<String> list() {
        return get("list", folder, () -> {
            try (Stream<Path> files = Files.list(folder)) {
                return files.map(file -> file.getFileName().toString()).sorted().toList();
            }
        });
    }

    @Override
    public File open(String name) {

        Path path = folder.resolve(name);
        return get("open", path, () -> {
            FileChannel channel = FileChannel.open(path, Set.of(CREATE, READ, WRITE), OwnerOnly.FILE);
            // An empty file is new, or was left by a process that died just before this sync.
            if (channel.size() == 0) {
                syncFolder(folder);
            }
            return new OpenFile(path, channel);
        });
    }

    @Override
    public File openUncached(String name) {
        File cached = open(name);
        Optional<OpenFile> direct = openDirect(folder.resolve(name), WRITE);
        if (direct.isEmpty()) {
            return cached;
        }
        cached.close();
        return direct.get();
    }

    @Override
    public File reread(String name) {
        Path path = folder.resolve(name);
        try {
            OpenFile file = openDirect(path, READ)
                    .orElseGet(() -> get("open", path, () -> new OpenFile(path, FileChannel.open(path, READ))));
            return new BlockReader(file, PIECE_BYTES, start -> readPiece(file, start));
        } catch (UncheckedIOException failure) {
            if (failure.getCause() instanceof NoSuchFileException) {
                return new ReadOnlyFile();
            }
            throw failure;
        }
    }

    private synchronized ByteBuffer readPiece(OpenFile file, long start) {
        ByteBuffer piece = Objects.requireNonNull(rereadBuffer.get()).clear();
        // Only the file's end leaves part of a block, and no direct read may begin there.
        for (int count = 1; count > 0 && piece.hasRemaining() && piece.position() % BLOCK_BYTES == 0; ) {
            count = get("read", file.path, () -> file.channel.read(piece, start + piece.position()));
        }
        return ByteBuffer.allocate(piece.position()).put(piece.flip()).flip();
    }

    /** Not every file system can do without its cache, and some only for far larger blocks. */
    private Optional<OpenFile> openDirect(Path path, OpenOption access) {
        try {
            if (storeBlockBytes == 0) {
                storeBlockBytes = Files.getFileStore(folder).getBlockSize();
            }
            return storeBlockBytes == 0 || BLOCK_BYTES % storeBlockBytes != 0
                    ? Optional.empty()
                    : Optional.of(new OpenFile(path, FileChannel.open(path, access, ExtendedOpenOption.DIRECT)));
        } catch (IOException | UnsupportedOperationException unsupported) {
            return Optional.empty();
        }
    }

    @Override
    public int blockBytes() {
        return BLOCK_BYTES;
    }

    @Override
    public ByteBuffer newBuffer(int bytes) {
        return ByteBuffer.allocateDirect(bytes + 2 * BLOCK_BYTES).alignedSlice(BLOCK_BYTES);
    }

    @Override
    public void rename(String from, String to) {
        run("rename", folder.resolve(from), () -> {
            Files.move(folder.resolve(from), folder.resolve(to), StandardCopyOption.ATOMIC_MOVE);
            syncFolder(folder);
        });
    }

    /** Gives a small file this content, durably and all at once. */
    void replace(String name, byte[] content) {
        replace(name, name + ".new", content);
    }

    /** Processes that share the folder each need a draft of their own. */
    void replace(String name, String draft, byte[] content) {
        try (File file = open(draft)) {
            file.truncate(0);
            file.write(0, ByteBuffer.wrap(content));
            file.sync();
        }
        rename(draft, name);
    }

    @Override
    public void delete(String name) {
        run("delete", folder.resolve(name), () -> {
            Files.deleteIfExists(folder.resolve(name));
            syncFolder(folder);
        });
    }

    private record OpenFile(Path path, FileChannel channel) implements File {
        @Override
        public long size() {
            return get("measure", path, channel::size);
        }

        @Override
        public void read(long offset, ByteBuffer into) {
            run("read", path, () -> transfer(offset, into, channel::read));
        }

        @Override
        public void write(long offset, ByteBuffer from) {
            run("write", path, () -> transfer(offset, from, channel::write));
        }

        @Override
        public void truncate(long size) {
            run("truncate", path, () -> channel.truncate(size));
        }

        /** This is fdatasync, which covers the file's length too. */
        @Override
        public void sync() {
            run("sync", path, () -> channel.force(false));
        }

        @Override
        public void close() {
            run("close", path, channel::close);
        }
    }

    private static void transfer(long offset, ByteBuffer buffer, Transfer transfer) throws IOException {
        long position = offset;
        while (buffer.hasRemaining()) {
            ByteBuffer piece = buffer.slice(
                    buffer.position(),
                    buffer.isDirect() ? buffer.remaining() : Math.min(buffer.remaining(), PIECE_BYTES));
            int count = transfer.move(piece, position);
            if (count < 0) {
                return;
            }
            buffer.position(buffer.position() + count);
            position += count;
        }
    }

    private static void run(String verb, Path path, Action action) {
        get(verb, path, () -> {
            action.run();
            return path;
        });
    }

    private static <T> T get(String verb, Path path, Query<T> query) {
        try {
            return query.get();
        } catch (IOException e) {
            throw new UncheckedIOException("Cannot " + verb + " " + path + ": " + e, e);
        }
    }

    private interface Transfer {
        int move(ByteBuffer buffer, long position) throws IOException;
    }

    private interface Action {
        void run() throws IOException;
    }

    private interface Query<T> {
        T get() throws IOException;
    }

    @Override
    public String place() {
        return folder.normalize().toString();
    }
}
