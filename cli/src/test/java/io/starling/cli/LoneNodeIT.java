package io.starling.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;

/** What a cluster of one node refuses, on real processes. */
class LoneNodeIT extends EndToEnd {
    @Test
    void itAdmitsNobodyAndItsMovedFolderNeedsTheId() throws Exception {
        String seed = "127.0.0.1:" + (starling.port + 1);
        String server = " --timeout 60 --server 127.0.0.1:" + starling.port;
        String flags = " --name " + seed + " --api 127.0.0.1:" + starling.port;
        Process lone = starling.start("node --dir a" + flags);
        String id = starling.run("init" + server)
                .lines()
                .filter(line -> line.matches("\\p{XDigit}+"))
                .findFirst()
                .orElseThrow();

        Process second = starling.start("node --dir b --name 127.0.0.1:" + (starling.port + 2) + " --seeds " + seed);
        assertThat(second.waitFor()).isNotZero();
        assertThat(starling.output()).contains("never had a second member", "restore the backup");

        lone.destroyForcibly().waitFor();
        Files.move(folder.resolve("a"), folder.resolve("moved"));
        assertThat(starling.start("node --dir moved" + flags).waitFor()).isNotZero();
        assertThat(starling.output()).contains("has no note", "--cluster-id " + id);

        starling.start("node --dir moved --cluster-id " + id + flags);
        assertThat(starling.run("init" + server)).contains("exists already");
    }

    @Test
    void upRefusesToGrowItButStartsItAfterAMove() throws Exception {
        starling.run("up --nodes 1 --dir first --port " + starling.port);
        assertThat(starling.run("up --nodes 3 --dir first", 1)).contains("never had a second node");
        starling.run("down --dir first");
        Files.move(folder.resolve("first"), folder.resolve("cluster"));

        starling.run("up --dir cluster");
        starling.run("down --dir cluster");
        starling.run("up --dir cluster");
    }

    @Test
    void upStartsItWithoutItsNotesButNotAgainstThem() throws Exception {
        Path data = folder.resolve("cluster/node-0/data");
        starling.run("up --nodes 1 --dir cluster --port " + starling.port);
        starling.run("down --dir cluster");
        Files.move(folder.resolve("state"), folder.resolve("lost"));

        starling.run("up --dir cluster");
        starling.run("down --dir cluster");

        Files.move(data, folder.resolve("earlier"));
        starling.run("up --dir cluster");
        starling.run("down --dir cluster");
        Files.move(data, folder.resolve("later"));
        Files.move(folder.resolve("earlier"), data);
        assertThat(starling.run("up --dir cluster", 1)).contains("last ran in cluster");
    }
}
