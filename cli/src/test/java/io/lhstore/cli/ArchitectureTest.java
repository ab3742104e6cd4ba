package io.lhstore.cli;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import com.tngtech.archunit.lang.ArchRule;
import com.tngtech.archunit.library.dependencies.SliceAssignment;
import com.tngtech.archunit.library.dependencies.SliceIdentifier;
import io.lhstore.client.Store;
import io.lhstore.core.settings.Setting;
import io.lhstore.protocol.Timestamps;
import io.lhstore.protocol.wire.Parameters;
import java.util.Arrays;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The import rules. They live here because this module sees every module of the shipped program. */
@Tag("quick")
class ArchitectureTest {
    private static final JavaClasses PROGRAM = new ClassFileImporter()
            .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
            .withImportOption(location -> !location.contains("-tests.jar"))
            .importPackages("io.lhstore");

    private static final String[] SIMULATED = {"io.lhstore.raft..", "io.lhstore.core..", "io.lhstore.client.engine.."};

    /** Members that read a clock, start or park a thread, touch a socket or file, or draw unseeded randomness. */
    private static final Pattern OUTSIDE_WORLD = Pattern.compile(String.join(
            "|",
            "java\\.lang\\.System\\.(currentTimeMillis|nanoTime|identityHashCode|getenv)\\(.*",
            "java\\.time\\.(\\w+\\.now\\(|Clock\\.|InstantSource\\.).*",
            "java\\.lang\\.(Thread|ProcessBuilder)[.$].*",
            "java\\.util\\.concurrent\\.(\\w*Executor\\w*|ForkJoin\\w+|ThreadLocalRandom|locks\\.\\w+)\\..*",
            "java\\.util\\.concurrent\\.CompletableFuture\\.(\\w+Async|orTimeout|delayedExecutor)\\(.*",
            "java\\.util\\.(Timer\\.|UUID\\.randomUUID|(Splittable)?Random\\.<init>\\(\\)).*",
            ".*\\.parallelStream\\(\\)",
            "java\\.lang\\.Math\\.random\\(\\)",
            "java\\.security\\.SecureRandom\\..*",
            "java\\.(net|nio\\.channels|nio\\.file)\\..*",
            "java\\.io\\.(File\\w*|RandomAccessFile)\\..*",
            "(io\\.netty|org\\.rocksdb)\\..*"));

    @ParameterizedTest(name = "{0} uses only {1}")
    @CsvSource({
        "protocol, protocol",
        "transport, transport protocol",
        "checker,  checker",
        "client,   client transport protocol",
        "backup,   backup client protocol",
        "raft,     raft protocol",
        "core,     core raft protocol",
        "storage,  storage core raft protocol",
        "server,   server backup storage core raft client transport protocol",
        "bench,    bench checker server client transport protocol",
        "cli,      cli backup bench server core client transport protocol"
    })
    void modulesUseOnlyTheModulesBelowThem(String module, String allowed) {
        noClasses()
                .that()
                .resideInAnyPackage(packages(module))
                .should()
                .dependOnClassesThat(resideInAnyPackage("io.lhstore..")
                        .and(DescribedPredicate.not(resideInAnyPackage(packages(allowed)))))
                .allowEmptyShould(true)
                .check(PROGRAM);
    }

    @ParameterizedTest(name = "{0} is used only by {1}")
    @CsvSource({
        "org.rocksdb.., storage",
        "software.amazon.., backup",
        "io.netty.., transport client server bench",
        "picocli.., cli bench server"
    })
    void librariesStayInTheirModules(String library, String users) {
        noClasses()
                .that()
                .resideOutsideOfPackages(packages(users))
                .should()
                .dependOnClassesThat()
                .resideInAPackage(library)
                .allowEmptyShould(true)
                .check(PROGRAM);
    }

    /** Any other would have to mind the {@code StampOrder} too. */
    @Test
    void onlyOneClassGoesBackwardsThroughRocksDb() {
        noClasses()
                .that()
                .doNotHaveSimpleName("StoredKeys")
                .should()
                .accessTargetWhere(DescribedPredicate.describe(
                        "the target moves an iterator backwards",
                        access -> access.getTargetOwner().getPackageName().equals("org.rocksdb")
                                && access.getName().matches("prev|seekForPrev|seekToLast")))
                .check(PROGRAM);
    }

    @Test
    void packagesFormNoCycle() {
        slices().assignedFrom(new Packages()).should().beFreeOfCycles().check(PROGRAM);
    }

    /** The fault drivers in {@code bench} and the demo use them as a user's own crash tests would. */
    @Test
    void onlyFaultDriversUseTheClientsTestHelpers() {
        noClasses()
                .that()
                .resideOutsideOfPackages("io.lhstore.client.testing", "io.lhstore.bench.chaos", "io.lhstore.cli.demo")
                .should()
                .dependOnClassesThat()
                .resideInAPackage("io.lhstore.client.testing")
                .check(PROGRAM);
    }

    @Test
    void simulatedCodeUsesNoClockThreadSocketOrFile() {
        staysInside(resideInAnyPackage(SIMULATED)).allowEmptyShould(true).check(PROGRAM);
    }

    @Test
    void theRuleCatchesEachWayOut() {
        JavaClasses offender = new ClassFileImporter().importClasses(Offender.class);
        assertThat(staysInside(DescribedPredicate.alwaysTrue())
                        .evaluate(offender)
                        .getFailureReport()
                        .getDetails())
                .hasSize(4);
    }

    private static ArchRule staysInside(DescribedPredicate<? super JavaClass> classes) {
        return noClasses()
                .that(classes)
                .should()
                .accessTargetWhere(DescribedPredicate.describe(
                        "the target is a clock, thread, socket, file or unseeded random source",
                        access -> OUTSIDE_WORLD
                                .matcher(access.getTarget().getFullName())
                                .matches()));
    }

    private static String[] packages(String modules) {
        return Arrays.stream(modules.split(" "))
                .map(module -> "io.lhstore." + module + "..")
                .toArray(String[]::new);
    }

    /**
     * A slice for each package. {@link Store} is a slice of its own, since it stands above the client's other packages
     * while the keys and errors beside it stand below them.
     */
    private static final class Packages implements SliceAssignment {
        @Override
        public SliceIdentifier getIdentifierOf(JavaClass type) {
            if (!type.getPackageName().startsWith("io.lhstore")) {
                return SliceIdentifier.ignore();
            }
            boolean store = type.getName().split("\\$", 2)[0].equals(Store.class.getName());
            return SliceIdentifier.of(store ? "Store" : type.getPackageName());
        }

        @Override
        public String getDescription() {
            return "packages";
        }
    }

    static final class Offender {
        Object[] reachOut() {
            return new Object[] {System.nanoTime(), Thread.ofVirtual(), new java.net.Socket(), new java.io.File("x")};
        }
    }

    @Test
    void noConstructorKeepsASettingThatMayChange() {
        assertThat(Stream.of(Setting.values())
                        .filter(Setting::isLive)
                        .flatMap(setting ->
                                PROGRAM.get(Setting.class).getField(setting.name()).getAccessesToSelf().stream())
                        .filter(access -> access.getOrigin().isConstructor() && !access.isDeclaredInLambda())
                        .map(access -> access.getDescription()))
                .isEmpty();
    }

    /** Timestamps can be far ahead of the time. These classes only measure spans, or allow for that. Others ask {@code Times}. */
    @Test
    void fewClassesReadMillisecondsFromATimestamp() {
        assertThat(PROGRAM.get(Timestamps.class).getMethod("millis", long.class).getCallsOfSelf().stream()
                        .map(call -> call.getOriginOwner())
                        .filter(caller -> !caller.getPackageName().startsWith("io.lhstore.bench"))
                        .map(caller -> caller.getSimpleName()))
                .isNotEmpty()
                .isSubsetOf(
                        "Timestamps",
                        "Times",
                        "Timeline",
                        "OracleWatch",
                        "FeedCatalog",
                        "SweepPasses",
                        "RescueCommand",
                        "Losses",
                        "Versions",
                        "RecoveryPlans");
    }

    @Test
    void onlyTheTableAndItsFoundingUseTheFirstNumberOfReplicas() {
        assertThat(PROGRAM.get(Parameters.class).getMethod("getReplicas").getCallsOfSelf().stream()
                        .map(call -> call.getOriginOwner())
                        .filter(caller -> !caller.getPackageName().endsWith(".wire"))
                        .map(caller -> caller.getSimpleName()))
                .containsOnly("Layout", "Genesis");
    }
}
