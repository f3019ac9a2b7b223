package io.starling.server.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import io.starling.cluster.env.Notes;
import io.starling.model.BadInput;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.OptionalLong;

/**
 * Tells a node's next process under which name its tokens' folder was mounted. The table of mounts has only the present name,
 * so a folder that was renamed aside would pass for the right one.
 */
public final class MountNotes {
    /** In a process's {@code stat}, counted from the field after its name. */
    private static final int START_TIME = 19;

    private final Notes notes;
    private final String ofFolder;
    private final String ofName;
    private final Path proc;

    /** @param owner differs between the nodes that share these notes */
    public MountNotes(Notes notes, String owner, Path proc) {
        this.notes = notes;
        ofFolder = "mounted-folder-" + owner;
        ofName = "mounted-name-" + owner;
        this.proc = proc;
    }

    /** Throws {@link BadInput} if this container has shown the same folder under another name. */
    public void check(Path tokens) throws IOException {
        var mount = new MountSource(tokens, proc.resolve("self/mountinfo"));
        if (!mount.hasName()) {
            return;
        }
        Object key = Files.readAttributes(Path.of(mount.point), BasicFileAttributes.class)
                .fileKey();
        long folder = hash(container() + " " + key + " " + mount.point);
        long name = hash(mount.source);
        if (!notes.read(ofFolder).equals(OptionalLong.of(folder))) {
            notes.write(ofName, name);
            notes.write(ofFolder, folder);
        } else if (notes.read(ofName).orElse(name) != name) {
            throw BadInput.of(
                    "%s is mounted from a folder that has been replaced or deleted since the last start, so it may have"
                            + " revoked tokens. Restart the container. If you do mean %s, delete %s",
                    tokens, mount.source, notes.place(ofFolder));
        }
    }

    /** It lasts as long as its first process. The numbers of mounts and of namespaces would be used again. */
    private String container() {
        String stat = textOf("1/stat");
        String started = Splitter.on(' ')
                .omitEmptyStrings()
                .splitToStream(stat.substring(stat.lastIndexOf(')') + 1))
                .skip(START_TIME)
                .findFirst()
                .orElse("");
        return textOf("sys/kernel/random/boot_id") + " " + started;
    }

    /** Empty if it is hidden. A new container then passes for the last, which errs towards a refusal. */
    private String textOf(String name) {
        try {
            return new String(Files.readAllBytes(proc.resolve(name)), UTF_8);
        } catch (IOException hidden) {
            return "";
        }
    }

    private static long hash(String text) {
        return Hashing.sha256().hashString(text, UTF_8).asLong();
    }
}
