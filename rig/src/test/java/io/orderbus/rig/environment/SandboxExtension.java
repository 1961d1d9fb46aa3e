package io.orderbus.rig.environment;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ProcessBuilder.Redirect;
import java.lang.reflect.Constructor;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.InvocationInterceptor;
import org.junit.jupiter.api.extension.ReflectiveInvocationContext;

/** Runs each test method in a new JVM, as process 1 of its own {@link Sandbox}. */
public final class SandboxExtension implements InvocationInterceptor {
  private static final String DIRECTORY_PROPERTY = "sandbox.directory";
  private static final Duration TEST_TIMEOUT = Duration.ofMinutes(3);

  /** Returns the temporary directory of the running test. Call it from the test method. */
  public static Path getDirectory() {
    return Path.of(System.getProperty(DIRECTORY_PROPERTY));
  }

  @Override
  public void interceptTestMethod(
      Invocation<Void> invocation,
      ReflectiveInvocationContext<Method> call,
      ExtensionContext context)
      throws Exception {
    invocation.skip();
    // Under target/, because /tmp may be a tmpfs, which has no direct I/O.
    Path directory = Files.createTempDirectory(Path.of("target").toAbsolutePath(), "sandbox-");
    Path outputFile = directory.resolveSibling(call.getExecutable().getName() + ".log");
    Files.deleteIfExists(outputFile);
    List<String> command =
        JavaCommand.buildCommand(
            List.of("-D" + DIRECTORY_PROPERTY + "=" + directory),
            SandboxExtension.class,
            List.of(call.getTargetClass().getName(), call.getExecutable().getName()));
    int exitCode = Sandbox.run(command, directory, Redirect.appendTo(outputFile.toFile()));
    assertThat(exitCode).withFailMessage(Files.readString(outputFile)).isZero();
    assertThat(directory).doesNotExist();
  }

  public static void main(String[] arguments) throws ReflectiveOperationException {
    Sandbox.exitWithCaller();
    Thread.startVirtualThread(
        () -> {
          Polling.sleepUntil(System.nanoTime() + TEST_TIMEOUT.toNanos());
          System.err.println("the test exceeded TEST_TIMEOUT=" + TEST_TIMEOUT);
          Runtime.getRuntime().halt(1);
        });
    Class<?> testClass = Class.forName(arguments[0]);
    Constructor<?> constructor = testClass.getDeclaredConstructor();
    Method method = testClass.getDeclaredMethod(arguments[1]);
    constructor.setAccessible(true);
    method.setAccessible(true);
    try {
      method.invoke(constructor.newInstance());
    } catch (InvocationTargetException e) {
      e.getCause().printStackTrace();
      System.exit(1);
    }
    System.exit(0);
  }
}
