package io.orderbus.benchmark.kafka;

import kafka.Kafka;
import kafka.tools.StorageTool;

/** One process that is both a broker and a controller. */
public final class KafkaNode {
  private static final String CLUSTER_ID = "b3JkZXJidXMtcmlnLTAwMQ";

  private KafkaNode() {}

  /** The argument is the properties file. An empty data directory is formatted first. */
  public static void main(String[] arguments) {
    String[] formatArguments = {
      "format", "--ignore-formatted", "--cluster-id", CLUSTER_ID, "--config", arguments[0]
    };
    int exitCode = StorageTool.execute(formatArguments, System.out);
    if (exitCode != 0) {
      System.exit(exitCode);
    }
    Kafka.main(arguments);
  }
}
