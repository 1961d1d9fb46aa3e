package io.orderbus.rig.environment;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** Builds the command line of another JVM with the JDK and class path of this one. */
public final class JavaCommand {
  private JavaCommand() {}

  public static List<String> buildCommand(
      List<String> jvmOptions, Class<?> mainClass, List<String> arguments) {
    return buildCommand(
        jvmOptions, Stream.concat(Stream.of(mainClass.getName()), arguments.stream()).toList());
  }

  public static List<String> buildCommand(
      List<String> jvmOptions, List<String> mainClassAndArguments) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add("--enable-native-access=ALL-UNNAMED");
    command.add("--sun-misc-unsafe-memory-access=allow");
    // Files under /tmp/hsperfdata are named by PID, which is not unique across sandboxes.
    command.add("-XX:+PerfDisableSharedMem");
    command.addAll(jvmOptions);
    command.addAll(List.of("-cp", System.getProperty("java.class.path")));
    command.addAll(mainClassAndArguments);
    return command;
  }
}
