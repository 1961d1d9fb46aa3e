package io.orderbus.rig.runner;

import io.orderbus.rig.workload.Fault;
import io.orderbus.rig.workload.Workload;
import io.orderbus.rig.workload.WorkloadParser;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;

/** Builds workloads and faults from the text of a workload file. */
final class TestFaults {
  private TestFaults() {}

  /** Returns a 60 s workload with two streams, two servers per role and zone, and these faults. */
  static Workload parseWorkload(String... faults) {
    String text =
        """
        duration: 60s
        topology: {brokers: 2, storage_targets: 2, rtt: {a-b: 600ms, a-c: 0ms, b-c: 0ms}}
        streams: [{count: 2, rate: 10, matcher: {outputs: 1}}]
        faults: [%s]
        """
            .formatted(String.join(", ", faults));
    try {
      Path file = Files.writeString(Files.createTempFile("workload-", ".yaml"), text);
      try {
        return WorkloadParser.parseFile(file);
      } finally {
        Files.delete(file);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Returns the fault at time 0 that has the given other keys. */
  static Fault parseFault(String keys) {
    return parseWorkload("{at: 0s, " + keys + "}").faults().getFirst();
  }
}
