package io.orderbus.rig.history;

/**
 * When the clients of one worker could not use the bus, as {@code workloads/FORMAT.md} defines it.
 *
 * @param suspended the worker was down or paused
 * @param separated cuts separated the worker from both other zones
 * @param isolated {@code separated}, and 5 s after
 * @param unavailable the union of {@code suspended} and {@code isolated}
 */
public record Availability(
    Intervals suspended, Intervals separated, Intervals isolated, Intervals unavailable) {}
