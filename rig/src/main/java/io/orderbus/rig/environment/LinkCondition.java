package io.orderbus.rig.environment;

import java.time.Duration;

/**
 * What happens to the packets from one host to another.
 *
 * @param loss the probability that a packet is dropped; 1 is a cut
 */
public record LinkCondition(Duration delay, double loss) {
  public static final LinkCondition DIRECT = new LinkCondition(Duration.ZERO, 0);
  public static final LinkCondition CUT = new LinkCondition(Duration.ZERO, 1);

  /** Returns the condition of a path through this link and then through {@code next}. */
  public LinkCondition combineWith(LinkCondition next) {
    return new LinkCondition(delay.plus(next.delay), 1 - (1 - loss) * (1 - next.loss));
  }

  public boolean isCut() {
    return loss >= 1;
  }
}
