package io.orderbus.protocol.codec;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

public class UnionTest {
  public sealed interface Outer {
    @TypeId(1)
    record Container(List<Inner> elements) implements Outer {}
  }

  public sealed interface Inner {
    @TypeId(1)
    record Element(int value) implements Inner {}
  }

  @Test
  void derivesNestedVariantsBeforeTheirFirstUse() {
    Codec<Outer> codec = Codec.of(Outer.class);
    Union.Variant element =
        Union.of(Inner.class, EncodingOptions.CURRENT).getVariant(Inner.Element.class);
    assertThat(element.isDerived()).isFalse();

    codec.deriveVariants();

    assertThat(element.isDerived()).isTrue();
  }
}
