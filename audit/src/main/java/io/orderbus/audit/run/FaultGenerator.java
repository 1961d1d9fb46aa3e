package io.orderbus.audit.run;

import io.orderbus.audit.run.Fault.Action;
import io.orderbus.audit.run.Fault.Cut;
import io.orderbus.audit.run.Fault.DiskContents;
import io.orderbus.audit.run.Fault.ProcessFault;
import io.orderbus.audit.run.Node.Role;
import io.orderbus.client.ClusterDescription;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.function.BiPredicate;

/** Draws episodes within the fault model. Each kind occurs once before any is repeated. */
final class FaultGenerator {
  /**
   * Faults that are active together.
   *
   * @param unavailableZones the zones whose clients are promised no progress
   */
  record Episode(List<Fault> faults, List<String> unavailableZones) {
    boolean isMultipleFailure() {
      return unavailableZones.equals(Cluster.ZONES);
    }
  }

  private enum Kind {
    OWNER,
    TARGET,
    CONTROLLER,
    CLIENT,
    EMPTY_DISK,
    OLD_DISK,
    ZONE_PROCESSES,
    ZONE_POWER_LOSS,
    ZONE_CUT,
    ONE_WAY_ZONE_CUT,
    ZONE_PAIR_CUT,
    NODE_CUT,
    LINK_CUT,
    OBJECT_STORE_AND_ANOTHER,
    TOTAL_POWER_LOSS,
    TWO_FAULTS,
    THREE_FAULTS
  }

  private static final List<Kind> SINGLE_KINDS =
      List.of(Kind.values()).subList(0, Kind.OBJECT_STORE_AND_ANOTHER.ordinal());

  private final Cluster cluster;
  private final Random random;
  private final List<Kind> remainingKinds = new ArrayList<>();

  FaultGenerator(Cluster cluster, Random random) {
    this.cluster = cluster;
    this.random = random;
  }

  Episode drawEpisode(ClusterDescription state) {
    if (remainingKinds.isEmpty()) {
      remainingKinds.addAll(List.of(Kind.values()));
      Collections.shuffle(remainingKinds, random);
    }
    Kind kind = remainingKinds.removeLast();
    return switch (kind) {
      case TWO_FAULTS -> drawOverlappingFaults(2, state);
      case THREE_FAULTS -> drawOverlappingFaults(3, state);
      case OBJECT_STORE_AND_ANOTHER -> {
        Fault other = drawFault(drawElement(SINGLE_KINDS), state);
        Action action = random.nextBoolean() ? Action.KILL : Action.PAUSE;
        Fault outage = createNodeFault(action, drawNode(Role.OBJECT_STORE), DiskContents.OWN);
        yield new Episode(List.of(outage, other), other.unavailableZones());
      }
      default -> {
        Fault fault = drawFault(kind, state);
        yield new Episode(List.of(fault), fault.unavailableZones());
      }
    };
  }

  /** No process has two faults at once, and at most one disk is lost. */
  private Episode drawOverlappingFaults(int faultCount, ClusterDescription state) {
    List<Fault> faults = new ArrayList<>();
    while (faults.size() < faultCount) {
      Fault candidate = drawFault(drawElement(SINGLE_KINDS), state);
      if (faults.stream().noneMatch(fault -> areConflicting(fault, candidate))) {
        faults.add(candidate);
      }
    }
    return new Episode(faults, Cluster.ZONES);
  }

  private static boolean areConflicting(Fault first, Fault second) {
    return first instanceof ProcessFault left
        && second instanceof ProcessFault right
        && (!Collections.disjoint(left.nodes(), right.nodes())
            || (left.disk() != DiskContents.OWN && right.disk() != DiskContents.OWN));
  }

  private Fault drawFault(Kind kind, ClusterDescription state) {
    String zone = drawElement(Cluster.ZONES);
    Action action = drawElement(List.of(Action.values()));
    Node owner = getNode(drawElement(state.streams()).ownerId());
    Node target = getNode(drawElement(drawElement(state.streams()).ensemble()));
    Node controller =
        random.nextInt(3) > 0 ? getNode(state.leaderControllerId()) : drawNode(Role.CONTROLLER);
    Node diskNode = random.nextInt(3) > 0 ? target : controller;
    Action crash = random.nextBoolean() ? Action.KILL : Action.POWER_LOSS;
    List<Node> zoneNodes = cluster.selectNodes(node -> node.zone.equals(zone));
    return switch (kind) {
      case OWNER -> createNodeFault(action, owner, DiskContents.OWN);
      case TARGET -> createNodeFault(action, target, DiskContents.OWN);
      case CONTROLLER -> createNodeFault(action, controller, DiskContents.OWN);
      case CLIENT ->
          createNodeFault(
              action == Action.STOP ? Action.KILL : action,
              drawNode(Role.CLIENT),
              DiskContents.OWN);
      case EMPTY_DISK -> createNodeFault(crash, diskNode, DiskContents.EMPTY);
      case OLD_DISK -> createNodeFault(crash, diskNode, DiskContents.OLD);
      case ZONE_PROCESSES ->
          new ProcessFault(
              action == Action.POWER_LOSS ? Action.PAUSE : action,
              zoneNodes.stream().filter(node -> node.role != Role.CLIENT).toList(),
              DiskContents.OWN,
              List.of());
      case ZONE_POWER_LOSS ->
          new ProcessFault(Action.POWER_LOSS, zoneNodes, DiskContents.OWN, List.of(zone));
      case TOTAL_POWER_LOSS -> {
        List<Node> nodes =
            new ArrayList<>(cluster.selectNodes(node -> node.role != Role.OBJECT_STORE));
        Collections.swap(nodes, 0, nodes.indexOf(diskNode));
        DiskContents disk = drawElement(List.of(DiskContents.values()));
        yield new ProcessFault(Action.POWER_LOSS, nodes, disk, Cluster.ZONES);
      }
      case ZONE_CUT ->
          new Cut(
              "zone " + zone,
              (source, destination) -> source.zone.equals(zone) != destination.zone.equals(zone),
              List.of(zone),
              true);
      case ONE_WAY_ZONE_CUT ->
          drawOneWayCut(
              "zone " + zone,
              (source, destination) -> source.zone.equals(zone) && !destination.zone.equals(zone),
              List.of(zone));
      case ZONE_PAIR_CUT -> {
        List<String> pair = Cluster.ZONES.stream().filter(other -> !other.equals(zone)).toList();
        yield new Cut(
            "between zones " + pair,
            (source, destination) ->
                pair.contains(source.zone)
                    && pair.contains(destination.zone)
                    && !source.zone.equals(destination.zone),
            pair,
            false);
      }
      case NODE_CUT -> {
        Node node = drawElement(List.of(owner, owner, target, controller));
        yield drawOneWayCut(node.toString(), (source, _) -> source.equals(node), List.of());
      }
      case LINK_CUT -> {
        Node peer =
            drawElement(List.of(target, controller, drawNode(Role.CLIENT), drawOtherBroker(owner)));
        yield drawOneWayCut(
            owner + " on its link to " + peer,
            (source, destination) -> source.equals(owner) && destination.equals(peer),
            List.of());
      }
      case OBJECT_STORE_AND_ANOTHER, TWO_FAULTS, THREE_FAULTS ->
          throw new IllegalArgumentException("kind=" + kind + " is more than one fault");
    };
  }

  /** Cuts either the {@code outbound} links or their reverse. */
  private Cut drawOneWayCut(
      String subject, BiPredicate<Node, Node> outbound, List<String> isolatedZones) {
    boolean isOutbound = random.nextBoolean();
    return new Cut(
        (isOutbound ? "outbound of " : "inbound of ") + subject,
        isOutbound ? outbound : (source, destination) -> outbound.test(destination, source),
        isolatedZones,
        !isolatedZones.isEmpty());
  }

  private static Fault createNodeFault(Action action, Node node, DiskContents disk) {
    List<String> unavailableZones = node.role == Role.CLIENT ? List.of(node.zone) : List.of();
    return new ProcessFault(action, List.of(node), disk, unavailableZones);
  }

  private Node getNode(String name) {
    return cluster.selectNodes(node -> node.toString().equals(name)).getFirst();
  }

  private Node drawNode(Role role) {
    return drawElement(cluster.selectNodes(node -> node.role == role));
  }

  private Node drawOtherBroker(Node owner) {
    return drawElement(
        cluster.selectNodes(node -> node.role == Role.BROKER && !node.equals(owner)));
  }

  private <T> T drawElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }
}
