package io.starling.server.disk;

import io.starling.cluster.env.Disk;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.slf4j.LoggerFactory;

/**
 * A folder of small files, all of which it also holds in memory. So it can undo whatever the disk does to any of them while the
 * process runs, without knowing what they mean. Any thread may use it.
 */
final class MirroredDisk implements Disk {
    private static final String DRAFT = "mended.new";

    private final FileDisk real;
    private final Map<String, Content> files = new HashMap<>();
    private final Set<String> deleted = new HashSet<>();

    private static final class Content {
        final Set<Handle> handles = new HashSet<>();
        byte[] bytes;
        int size;

        Content(byte[] bytes) {
            this.bytes = bytes;
            size = bytes.length;
        }
    }

    MirroredDisk(FileDisk real) {
        this.real = real;
        real.list().stream()
                .filter(name -> !name.equals(DRAFT))
                .forEach(name -> files.put(name, new Content(onDisk(name))));
    }

    /** Writes anew each file that is damaged, missing or rolled back, and deletes again what has come back. */
    void mend() {
        // Writers wait only for a second look at a file that seems wrong.
        for (String name : knownNames()) {
            if (!isSound(name)) {
                mendIfUnsound(name);
            }
        }
    }

    private synchronized Set<String> knownNames() {
        Set<String> names = new HashSet<>(deleted);
        names.addAll(files.keySet());
        return names;
    }

    /** A file may have grown since its content was taken. */
    private boolean isSound(String name) {
        byte[] right;
        synchronized (this) {
            Content content = files.get(name);
            right = content == null ? null : Arrays.copyOf(content.bytes, content.size);
        }
        try {
            boolean exists = real.list().contains(name);
            if (right == null || !exists) {
                return right == null && !exists;
            }
            int mismatch = Arrays.mismatch(right, onDisk(name));
            return mismatch < 0 || mismatch == right.length;
        } catch (UncheckedIOException unreadable) {
            return false;
        }
    }

    private synchronized void mendIfUnsound(String name) {
        if (isSound(name)) {
            return;
        }
        LoggerFactory.getLogger(MirroredDisk.class)
                .error("The file {} is damaged, and is being replaced. Check this node's disk.", name);
        Content content = files.get(name);
        if (content == null) {
            real.create();
            real.delete(name);
            return;
        }
        // Should this fail, no later write may seem to succeed on a file that a start cannot read.
        content.handles.forEach(handle -> handle.file.close());
        real.create();
        real.replace(name, DRAFT, Arrays.copyOf(content.bytes, content.size));
        content.handles.forEach(handle -> handle.file = real.open(name));
    }

    private byte[] onDisk(String name) {
        try (File file = real.reread(name)) {
            byte[] bytes = new byte[Math.toIntExact(file.size())];
            file.read(0, ByteBuffer.wrap(bytes));
            return bytes;
        }
    }

    @Override
    public synchronized List<String> list() {
        return files.keySet().stream().sorted().toList();
    }

    @Override
    public synchronized File open(String name) {
        File file = real.open(name);
        deleted.remove(name);
        var handle = new Handle(files.computeIfAbsent(name, unused -> new Content(new byte[0])), file);
        handle.content.handles.add(handle);
        return handle;
    }

    @Override
    public synchronized void rename(String from, String to) {
        real.rename(from, to);
        files.put(to, files.remove(from));
        deleted.add(from);
        deleted.remove(to);
    }

    @Override
    public synchronized void delete(String name) {
        real.delete(name);
        files.remove(name);
        deleted.add(name);
    }

    @Override
    public String place() {
        return real.place();
    }

    private final class Handle implements File {
        final Content content;
        File file;

        Handle(Content content, File file) {
            this.content = content;
            this.file = file;
        }

        @Override
        public long size() {
            synchronized (MirroredDisk.this) {
                return content.size;
            }
        }

        @Override
        public void read(long offset, ByteBuffer into) {
            synchronized (MirroredDisk.this) {
                int from = (int) Math.min(offset, content.size);
                into.put(content.bytes, from, Math.min(into.remaining(), content.size - from));
            }
        }

        @Override
        public void write(long offset, ByteBuffer from) {
            synchronized (MirroredDisk.this) {
                int end = Math.toIntExact(offset + from.remaining());
                file.write(offset, from.duplicate());
                if (end > content.bytes.length) {
                    content.bytes = Arrays.copyOf(content.bytes, 2 * end);
                }
                from.get(content.bytes, (int) offset, from.remaining());
                content.size = Math.max(content.size, end);
            }
        }

        @Override
        public void truncate(long size) {
            synchronized (MirroredDisk.this) {
                file.truncate(size);
                int kept = (int) Math.min(size, content.size);
                Arrays.fill(content.bytes, kept, content.size, (byte) 0);
                content.size = kept;
            }
        }

        @Override
        public void sync() {
            synchronized (MirroredDisk.this) {
                file.sync();
            }
        }

        @Override
        public void close() {
            synchronized (MirroredDisk.this) {
                content.handles.remove(this);
                file.close();
            }
        }
    }
}
