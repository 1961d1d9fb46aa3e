package io.orderbus.rig.runner;

import io.orderbus.rig.standby.Region;
import io.orderbus.rig.standby.RegionOperator;
import io.orderbus.rig.system.Deployment;
import io.orderbus.rig.system.OrderbusSystem;
import io.orderbus.rig.system.ServerPlan;
import io.orderbus.rig.workload.Standby;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The deployments of a run with two regions. The clients are in that of {@code primary}. */
record StandbyCluster(Standby plan, OrderbusSystem system, Deployment primary, Deployment standby) {
  private static final String NAME_PREFIX = "standby-";
  static final String OBJECT_STORE_NAME = NAME_PREFIX + SelectorResolver.OBJECT_STORE_NAME;

  static ServerPlan planServer(ServerPlan original) {
    return new ServerPlan(
        NAME_PREFIX + original.name(), original.zone(), original.kind(), original.usesDisk());
  }

  /** Returns the servers of both regions, as the clients and the certificates name them. */
  Deployment combineDeployments() {
    return primary.withServers(
        Stream.concat(primary.servers().stream(), standby.servers().stream()).toList(),
        primary.objectStoreEndpoint());
  }

  void placeMachines(Testbed testbed) {
    testbed.setRemoteRegion(collectNames(standby, OBJECT_STORE_NAME), plan.roundTripNanos());
  }

  void startServers(Testbed testbed) {
    for (Deployment.Server server : standby.servers()) {
      testbed
          .getMachine(server.plan().name())
          .startProcess(system.configureStandbyServer(standby, server, primary));
    }
  }

  RegionOperator createOperator(List<String> streamNames, Testbed testbed, RunLog log) {
    return new RegionOperator(
        plan,
        streamNames,
        connectRegion(primary, SelectorResolver.OBJECT_STORE_NAME),
        connectRegion(standby, OBJECT_STORE_NAME),
        testbed::isolateMachines,
        log::addError);
  }

  private Region connectRegion(Deployment deployment, String storeName) {
    return Region.connect(
        collectNames(deployment, storeName), system.getClientSettings(deployment));
  }

  private static Set<String> collectNames(Deployment deployment, String storeName) {
    return Stream.concat(
            Stream.of(storeName), deployment.servers().stream().map(server -> server.plan().name()))
        .collect(Collectors.toSet());
  }
}
