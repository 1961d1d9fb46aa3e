package io.orderbus.server.warmup;

import io.orderbus.client.internal.warmup.TemporaryDirectory;
import io.orderbus.protocol.metadata.Role;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import javax.management.JMException;
import javax.management.ObjectName;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Leaves to C1, for the rest of the process, the code that is hot only in the start or in the
 * warm-up. C2's time limits both the warm-up and a server that joins without one, and it would
 * spend half of it on that code; see journal/warm-up.md.
 */
public final class CompilerExclusions {
  private static final Logger LOG = LoggerFactory.getLogger(CompilerExclusions.class);

  private static final List<String> COMMON_PREFIXES =
      List.of(
          "io/orderbus/cli/",
          "io/orderbus/client/",
          "io/orderbus/controller/",
          "io/orderbus/server/",
          // These run once for each HTTP request. The JDK does the work for each byte.
          "software/amazon/",
          "org/apache/",
          "com/sun/org/apache/",
          "sun/net/httpserver/",
          // These load and link classes.
          "java/lang/invoke/MethodType",
          "java/util/jar/",
          "java/util/zip/Zip",
          "jdk/internal/classfile/",
          "jdk/internal/loader/");

  private CompilerExclusions() {}

  /** Has no effect on a JVM without HotSpot's compiler directives. */
  public static void excludeUnusedCode(Role role) {
    List<String> prefixes = new ArrayList<>(COMMON_PREFIXES);
    prefixes.addAll(
        role == Role.BROKER
            ? List.of("io/orderbus/storage/")
            : List.of("io/orderbus/broker/", "io/orderbus/archive/"));
    List<String> patterns = prefixes.stream().map(prefix -> '"' + prefix + "*.*\"").toList();
    try (TemporaryDirectory directory = new TemporaryDirectory()) {
      Path file = directory.getPath().resolve("directives.json");
      Files.writeString(file, "[{match: " + patterns + ", c2: {Exclude: true}}]");
      ManagementFactory.getPlatformMBeanServer()
          .invoke(
              new ObjectName("com.sun.management:type=DiagnosticCommand"),
              "compilerDirectivesAdd",
              new Object[] {new String[] {'"' + file.toString() + '"'}},
              new String[] {String[].class.getName()});
    } catch (IOException | JMException e) {
      LOG.warn("cannot add compiler directives, so compilation will take longer", e);
    }
  }
}
