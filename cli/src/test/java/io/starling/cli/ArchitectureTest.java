package io.starling.cli;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.library.dependencies.SliceAssignment;
import com.tngtech.archunit.library.dependencies.SliceIdentifier;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** The rules that let the simulation run the same code as a real node. Maven already keeps the modules one-way. */
class ArchitectureTest {
    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .withImportOption(file -> !file.contains("/api/v1/") && !file.contains("/cluster/wire/"))
            .importPackages("io.starling");

    private static final String CLIENT = "io.starling.client";
    private static final String[] PROTOCOLS = {
        "io.starling.model..", "io.starling.roads..", "io.starling.index..", "io.starling.cluster.."
    };

    private static final Pattern CLOCK_OR_CHANCE = Pattern.compile(String.join(
            "|",
            "java\\.lang\\.System\\.(nanoTime|currentTimeMillis|getenv|identityHashCode)\\(.*",
            "java\\.time\\.\\w+\\.(now|system\\w*)\\(.*",
            "java\\.lang\\.Math\\.random\\(\\)",
            "java\\.util\\.(Random|SplittableRandom)\\.<init>\\(\\)",
            "java\\.util\\.UUID\\.randomUUID\\(\\)"));

    @Test
    void packagesDependOneWay() {
        slices().assignedFrom(new Packages()).should().beFreeOfCycles().check(CLASSES);
    }

    /** A package counts as one with those inside it, or a circle could hide by leaving one and entering another. */
    @Test
    void soDoTheOutermostPackagesOfEachModule() {
        slices().matching("io.starling.cluster.(*)..").should().beFreeOfCycles().check(CLASSES);
        slices().matching("io.starling.server.(*)..").should().beFreeOfCycles().check(CLASSES);
    }

    @Test
    void soDoTheClientsInternals() {
        slices().matching(CLIENT + ".internal.(**)").should().beFreeOfCycles().check(CLASSES);
    }

    @Test
    void soDoTheClientsFiles() {
        slices().assignedFrom(new ClientFiles()).should().beFreeOfCycles().check(CLASSES);
    }

    private static final class ClientFiles implements SliceAssignment {
        @Override
        public SliceIdentifier getIdentifierOf(JavaClass type) {
            return type.getName().startsWith(CLIENT + ".")
                    ? SliceIdentifier.of(type.getName().replaceFirst("\\$.*", ""))
                    : SliceIdentifier.ignore();
        }

        @Override
        public String getDescription() {
            return "the client's files";
        }
    }

    /** The client counts as one, since its public package has both the entry point and the types that it returns. */
    private static final class Packages implements SliceAssignment {
        @Override
        public SliceIdentifier getIdentifierOf(JavaClass type) {
            String name = type.getPackageName();
            return SliceIdentifier.of(name.startsWith(CLIENT + ".internal.") ? CLIENT : name);
        }

        @Override
        public String getDescription() {
            return "packages";
        }
    }

    @Test
    void theJudgesOfAnswersByRoadShareNoSearchWithANode() {
        noClasses()
                .that()
                .resideInAnyPackage("io.starling.roads.plain", "io.starling.verify..", "io.starling.bench..")
                .should()
                .dependOnClassesThat()
                .haveNameMatching("io\\.starling\\.roads\\.(?!plain|MapBuilder|Profile|RoadMap).*")
                .check(CLASSES);
    }

    @Test
    void protocolsTakeTimeAndChanceFromTheirEnv() {
        noClasses()
                .that()
                .resideInAnyPackage(PROTOCOLS)
                .should()
                .accessTargetWhere(DescribedPredicate.<JavaAccess<?>>describe(
                        "the system's clock or an unseeded random number",
                        access -> CLOCK_OR_CHANCE
                                .matcher(access.getTarget().getFullName())
                                .matches()))
                .check(CLASSES);
    }

    @Test
    void protocolsUseNoThreadsSocketsOrFiles() {
        noClasses()
                .that()
                .resideInAnyPackage(PROTOCOLS)
                .should()
                .dependOnClassesThat()
                .haveNameMatching(String.join(
                        "|",
                        "java\\.lang\\.(Thread|Process\\w*)",
                        "java\\.util\\.Timer",
                        "java\\.util\\.concurrent\\.(Executors|\\w*Pool\\w*|ThreadLocalRandom)",
                        "java\\.security\\.SecureRandom",
                        "java\\.io\\.(File\\w*|RandomAccessFile)",
                        "java\\.(net|nio\\.file|nio\\.channels)\\..*",
                        "io\\.(netty|grpc)\\..*"))
                .check(CLASSES);
    }
}
