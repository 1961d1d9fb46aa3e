package io.orderbus.protocol.codec;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * The schema version in which a record component, a variant or an enum constant appeared. New enum
 * constants follow the old ones. A new component may have any position.
 */
@Retention(RetentionPolicy.RUNTIME)
@Target({ElementType.RECORD_COMPONENT, ElementType.TYPE, ElementType.FIELD})
public @interface Since {
  int value();

  /**
   * What earlier versions have instead.
   *
   * <p>For a component, it is the value that a decoder supplies: a literal, or the name of a public
   * constant of the record or of the component's type. It defaults to zero, false or empty.
   *
   * <p>For an enum constant, it is the name of the constant that an older peer receives. Without
   * one, the constant cannot be sent to that peer. A variant has no fallback.
   */
  String fallback() default "";
}
