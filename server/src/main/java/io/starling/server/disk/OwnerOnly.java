package io.starling.server.disk;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Set;
import org.slf4j.LoggerFactory;

/** Keeps files from the machine's other users. */
public final class OwnerOnly {
    private static final Set<PosixFilePermission> ALL = PosixFilePermissions.fromString("rwx------");

    static final FileAttribute<?> FOLDER = PosixFilePermissions.asFileAttribute(ALL);
    static final FileAttribute<?> FILE =
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));

    private OwnerOnly() {}

    /** Takes all rights from the group and from others. Only the owner can, and a mounted volume's is often root. */
    public static void restrict(Path path) {
        try {
            Set<PosixFilePermission> rights = Files.getPosixFilePermissions(path);
            if (rights.retainAll(ALL)) {
                Files.setPosixFilePermissions(path, rights);
            }
        } catch (IOException e) {
            LoggerFactory.getLogger(OwnerOnly.class)
                    .warn("{} stays open to other users, but what is made in it does not: {}", path, e.toString());
        }
    }
}
