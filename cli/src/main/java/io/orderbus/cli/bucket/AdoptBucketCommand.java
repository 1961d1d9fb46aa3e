package io.orderbus.cli.bucket;

import io.orderbus.cli.console.Output;
import io.orderbus.server.config.ConfigFiles;
import io.orderbus.server.config.ConfigFiles.BucketFile;
import io.orderbus.server.process.ExitCode;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "adopt-bucket",
    description = {
      "Make a cluster accept a moved bucket, or a replacement for a lost one.",
      "Run it once every broker has the new object_store settings. Records whose objects the"
          + " bucket lacks stay unreadable until those are copied into it."
    },
    footer = {"%nExample:", "  ./orderbus adopt-bucket --config cluster.yaml --token TOKEN"})
public final class AdoptBucketCommand implements Callable<Integer> {
  record Report(String clusterId, String location) {}

  @Option(
      names = "--config",
      paramLabel = "FILE",
      required = true,
      description = "The cluster's file, or that of one of its brokers, with the new bucket.")
  Path configFile;

  @Option(
      names = "--token",
      paramLabel = "TOKEN",
      required = true,
      description = "The token in the wrong_bucket problem of cluster status.")
  String token;

  @Mixin Output output;

  @Override
  public Integer call() {
    BucketFile config = ConfigFiles.readBucket(configFile);
    String location = config.objectStore().formatLocation();
    BucketAdopter.adoptBucket(config, token, output);
    output.printResult(
        new Report(config.clusterId(), location),
        "cluster %s adopted bucket %s".formatted(config.clusterId(), location));
    return ExitCode.SUCCESS.getValue();
  }
}
