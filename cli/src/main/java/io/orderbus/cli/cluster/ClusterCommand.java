package io.orderbus.cli.cluster;

import io.orderbus.cli.security.CertificateCommand;
import io.orderbus.cli.security.CheckCommand;
import io.orderbus.cli.security.InitCommand;
import picocli.CommandLine.Command;

@Command(
    name = "cluster",
    description = "Set up, inspect, and upgrade a cluster, and change its role.",
    subcommands = {
      InitCommand.class,
      CheckCommand.class,
      CertificateCommand.class,
      StatusCommand.class,
      FinalizeUpgradeCommand.class,
      SwitchoverCommand.class,
      PromoteCommand.class,
      FailbackCommand.class,
    },
    footer = "%nExample:%n  ./orderbus cluster status --local /tmp/bus")
public final class ClusterCommand {}
