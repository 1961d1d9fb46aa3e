package io.orderbus.systemtests;

import static com.tngtech.archunit.base.DescribedPredicate.alwaysTrue;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.equivalentTo;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.dependencies.SlicesRuleDefinition.slices;

import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import io.orderbus.client.ClientBuilder;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * The dependencies between packages. Those between modules are in each {@code pom.xml}. A package
 * name here omits {@code io.orderbus}, and the suffix {@code ..} includes its subpackages.
 */
class PackageDependencyTest {
  private static final JavaClasses CLASSES =
      new ClassFileImporter()
          .withImportOption(ImportOption.Predefined.DO_NOT_INCLUDE_TESTS)
          .importPackages("io.orderbus");

  @Test
  void packagesFormNoCycle() {
    // The builder is the one class of the client's API that names the implementation.
    slices()
        .matching("io.orderbus.(**)")
        .should()
        .beFreeOfCycles()
        .ignoreDependency(equivalentTo(ClientBuilder.class), alwaysTrue())
        .check(CLASSES);
  }

  /** Each module's layers, lowest first. Spaces separate the packages of a layer. */
  static Stream<List<String>> listLayers() {
    return Stream.of(
        List.of(
            "protocol",
            "protocol.codec",
            "protocol.log",
            "protocol.statistics",
            "protocol.metadata",
            "protocol.health",
            "protocol.message"),
        List.of("transport", "transport.tls", "transport.netty"),
        List.of(
            "archive",
            "archive.coverage archive.identity archive.read archive.renewal archive.s3",
            "archive.stream",
            "archive.bundle"),
        List.of("storage.file", "storage.index", "storage.wal", "storage.spill", "storage"),
        List.of("controller.state", "controller.consensus controller.ownership", "controller"),
        List.of(
            "broker.log broker.targets broker.history broker.primary",
            "broker.read broker.offline",
            "broker.role",
            "broker.owner.. broker.follower broker.path broker.session broker.snapshot broker.feed",
            "broker"),
        List.of(
            "server.process",
            "server.config",
            "server.security",
            "server.monitoring server.warmup",
            "server"),
        List.of(
            "kafka.request",
            "kafka.topic",
            "kafka.fetch kafka.produce kafka.group",
            "kafka.server",
            "kafka"),
        List.of(
            "cli.console",
            "cli.bucket cli.security",
            "cli.local",
            "cli.client",
            "cli.cluster",
            "cli"));
  }

  @ParameterizedTest
  @MethodSource("listLayers")
  void packageUsesOnlyLowerLayers(List<String> layers) {
    for (int layerIndex = 0; layerIndex < layers.size(); layerIndex++) {
      String[] notLower =
          qualifyPackages(String.join(" ", layers.subList(layerIndex, layers.size())));
      for (String source : qualifyPackages(layers.get(layerIndex))) {
        String[] forbidden =
            Stream.of(notLower).filter(other -> !other.equals(source)).toArray(String[]::new);
        noClasses()
            .that()
            .resideInAPackage(source)
            .should()
            .dependOnClassesThat()
            .resideInAnyPackage(forbidden)
            .check(CLASSES);
      }
    }
  }

  @ParameterizedTest
  @CsvSource({
    "transport.netty, transport.netty client.internal.. server..",
    "archive.s3, archive.s3 server.. cli..",
    "client.internal.., client.. server.warmup",
    "broker.offline, broker.offline cli.bucket"
  })
  void implementationHasOnlyItsListedUsers(String implementation, String users) {
    noClasses()
        .that()
        .resideOutsideOfPackages(qualifyPackages(users))
        .should()
        .dependOnClassesThat()
        .resideInAnyPackage(qualifyPackages(implementation))
        .check(CLASSES);
  }

  private static String[] qualifyPackages(String names) {
    return Stream.of(names.split(" ")).map(name -> "io.orderbus." + name).toArray(String[]::new);
  }
}
