package io.orderbus.client;

import java.util.List;

/**
 * A cluster at one moment, as the controllers know it.
 *
 * @param nodes the brokers and storage targets, ordered by id
 * @param streams ordered by name
 */
public record ClusterDescription(
    String leaderControllerId, List<NodeDescription> nodes, List<StreamDescription> streams) {}
