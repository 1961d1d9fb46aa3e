package io.orderbus.cli.cluster;

import io.orderbus.cli.security.CertificateCommand;
import io.orderbus.cli.security.CheckCommand;
import io.orderbus.cli.security.InitCommand;
import picocli.CommandLine.Command;

@Command(
    name = "cluster",
    description = "Set up, inspect, upgrade and promote a cluster.",
    subcommands = {
      InitCommand.class,
      CheckCommand.class,
      CertificateCommand.class,
      StatusCommand.class,
      FinalizeUpgradeCommand.class,
      SwitchoverCommand.class,
      PromoteCommand.class,
    },
    footer = "%nExample:%n  ./orderbus cluster status --local /tmp/bus")
public final class ClusterCommand {}
