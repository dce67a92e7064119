package io.tallystream.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.URI;
import org.junit.jupiter.api.Test;

class EndpointTest {
  @Test
  void formatsIpv6AddressAsAuthorityOfUrl() {
    Endpoint endpoint = new Endpoint("fd00::1", 7401);
    URI url = URI.create("https://" + endpoint);
    assertThat(url).hasHost("[fd00::1]").hasPort(7401);
    assertThat(new Endpoint(url.getHost(), url.getPort())).isEqualTo(endpoint);
  }
}
