package io.tallystream.ledger.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.tallystream.api.data.ByteSlice;
import io.tallystream.http.HttpRequest;
import io.tallystream.runtime.Principal;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class QueryParametersTest {
  @Test
  void separatesKeyFieldFromParameterOfTheSameName() {
    for (String filterName : List.of("format", "key.format")) {
      QueryParameters parameters =
          createParameters(Map.of(filterName, List.of("mp4"), "read.format", List.of("binary")));
      assertThat(parameters.findKey("format")).contains("mp4");
      assertThat(parameters.getFormat()).isEqualTo(RowFormat.BINARY);
      parameters.refuseUnknownNames();
    }
  }

  @ParameterizedTest
  @CsvSource({"format, binary", "batch, 7", "partition, 0"})
  void refusesValueThatCouldBeEither(String name, String value) {
    assertThatThrownBy(() -> createParameters(Map.of(name, List.of(value))).findKey(name))
        .hasMessageContaining("key." + name);
  }

  private static QueryParameters createParameters(Map<String, List<String>> query) {
    return new QueryParameters(
        new HttpRequest(
            "GET", "/v1/totals", Map.of(), query, Map.of(), ByteSlice.EMPTY, Principal.LOCAL));
  }
}
