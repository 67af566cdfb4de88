package io.epochsink.cli;

import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAnyPackage;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideOutsideOfPackage;
import static com.tngtech.archunit.core.domain.properties.HasName.Predicates.nameMatching;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.classes;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.JavaAccess;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The permitted dependencies between packages, and the conditions under which the simulation is deterministic. */
class ArchitectureTest {
    private static final JavaClasses CLASSES = new ClassFileImporter()
            .withImportOption(new ImportOption.DoNotIncludeTests())
            .importPackages("io.epochsink");

    private static final DescribedPredicate<JavaClass> STATE_MACHINES = resideInAnyPackage(
                    expandPackages(
                            "coordinator.state coordinator.job coordinator.table coordinator.pool coordinator.node writer.session writer.log"))
            .and(DescribedPredicate.not(nameMatching(".*\\.FileLogDisk(\\$.*)?")));

    /** Each package, with its subpackages, may use itself, the protocol, the runtime, and the packages on its line. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            protocol            | ''
            runtime             | ''
            monitoring          | ''
            storage             | ''
            parquet             | storage
            table               | storage parquet
            table.api           | table.v1
            compaction          | table storage parquet
            coordinator.state   | sources.options
            coordinator.job     | coordinator.state table.api sources.options
            coordinator.table   | coordinator.state table.api table.v1 sources.options
            coordinator.pool    | coordinator.state
            coordinator.node    | coordinator.pool coordinator.job coordinator.table coordinator.state table.api
            coordinator.raft    | coordinator.state
            coordinator.server  | coordinator table compaction storage monitoring sources.options
            writer              | storage parquet
            writer.record       | storage parquet
            writer.staging      | writer.record storage parquet
            writer.log          | writer.record writer.staging
            writer.session      | writer.log writer.staging writer.record
            writer.transport    | writer.session
            sources             | writer storage monitoring
            sources.options     | ''
            sources.schema      | sources.options writer.record
            sources.binding     | sources.options sources.schema writer.record storage
            admin               | monitoring sources.options sources.events sources.binding sources.schema storage table.api table.definition
            replay              | admin sources writer table storage parquet
            cli                 | monitoring
            tablesim            | ''
            harness             | admin storage sources.options sources.events tablesim.api kafkabroker ports
            """)
    void packageUsesOnlyPermittedPackages(String name, String permittedNames) {
        classes()
                .that()
                .resideInAnyPackage(expandPackages(name))
                .should()
                .onlyDependOnClassesThat(resideOutsideOfPackage("io.epochsink..")
                        .or(resideInAnyPackage(expandPackages(name + " protocol runtime " + permittedNames))))
                .check(CLASSES);
    }

    @Test
    void packagesHaveNoCycles() {
        slices().matching("io.epochsink.(**)").should().beFreeOfCycles().check(CLASSES);
    }

    @Test
    void onlyTheRaftPackageKnowsRatis() {
        noClasses()
                .that()
                .resideOutsideOfPackage("io.epochsink.coordinator.raft..")
                .should()
                .dependOnClassesThat()
                .resideInAPackage("org.apache.ratis..")
                .check(CLASSES);
    }

    /** Only a sequencer changes an existing table. The one exception removes its times after a rollback, and needs no order. */
    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            table.catalog.CatalogClient.updateTable   | TableClient TableClient
            table.commit.TableClient.sendRequest      | IcebergTableStore
            table.api.TableStore.sendRequest          | CallScheduler
            table.commit.TableClient.removeProperties | IcebergTableStore
            table.api.TableStore.removeTableTimes     | RolledBackTimes
            """)
    void catalogCommitHasOneCaller(String method, String expectedCallers) {
        assertThat(CLASSES.stream()
                        .flatMap(type -> type.getAccessesFromSelf().stream())
                        .filter(access -> access.getTarget().getFullName().startsWith("io.epochsink." + method + "("))
                        .map(access -> access.getOriginOwner().getSimpleName()))
                .containsExactly(expectedCallers.split(" "));
    }

    @Test
    void stateMachinesDoNoIo() {
        noClasses()
                .that(STATE_MACHINES)
                .should()
                .dependOnClassesThat(resideInAnyPackage(
                                "java.net..",
                                "java.nio.file..",
                                "java.nio.channels..",
                                "java.sql..",
                                "io.grpc..",
                                "org.apache..",
                                "software.amazon..")
                        .or(nameMatching("java\\.io\\.(File\\w*|RandomAccessFile|PrintStream)")))
                .check(CLASSES);
    }

    @Test
    void stateMachinesHaveNoThreadClockOrRandomnessOfTheirOwn() {
        DescribedPredicate<JavaAccess<?>> isNondeterministic = DescribedPredicate.describe(
                "reads a clock, or unseeded randomness",
                access -> access.getTarget()
                        .getFullName()
                        .matches(
                                "java\\.lang\\.System\\.(nanoTime|currentTimeMillis|getenv|identityHashCode).*|java\\.time\\.\\w+\\.now\\(\\)"
                                        + "|java\\.lang\\.Math\\.random.*|java\\.util\\.UUID\\.randomUUID.*|java\\.util\\.\\w*Random\\.<init>\\(\\)"));
        noClasses()
                .that(STATE_MACHINES)
                .should()
                .accessTargetWhere(isNondeterministic)
                .orShould()
                .dependOnClassesThat(
                        nameMatching(
                                ".*\\.(Thread|ThreadEventLoop|Executors|ForkJoinPool|ThreadLocalRandom|SecureRandom|Clock|Stopwatch)"))
                .check(CLASSES);
    }

    private static String[] expandPackages(String names) {
        return Splitter.on(' ')
                .omitEmptyStrings()
                .splitToStream(names)
                .map(name -> "io.epochsink." + name + "..")
                .toArray(String[]::new);
    }
}
