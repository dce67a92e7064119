package io.tallystream.coordinator.leader.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.tallystream.coordinator.leader.health.HealthPolicy.Link;
import io.tallystream.coordinator.leader.health.HealthPolicy.Worker;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HealthPolicyTest {
  private static final long SLOW_MILLIS = 1_000;

  /**
   * Workers are lower-case letters, and L is a ledger node. In {@code waits}, {@code ab>cd=5} means
   * that a and b each wait 5 ms for c and for d, and {@code ab=5} that their disks take 5 ms. In
   * {@code expected}, {@code a:#bc} names the disk of a and its links to b and c.
   */
  @ParameterizedTest(name = "{0}")
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          # case                              | workers | suspected | replaying | waits                                | expected
          no wait                             | abcdef  | '' | '' | ''                                   | ''
          short waits                         | abcdef  | '' | '' | a>bcdefL=999 a=999                   | ''
          hung disk                           | abcdef  | '' | '' | a=1000                               | a:#
          two hung disks                      | abcdef  | '' | '' | ac=5000 bdef=200                     | a:# c:#
          all disks are slow                  | abcdef  | '' | '' | abcdef=5000                          | ''
          most disks are slow                 | abcdef  | '' | '' | abcd=5000                            | ''
          slowest of the busy disks           | abcdef  | '' | '' | a=2000 bcdef=600                     | ''
          hung disk among busy disks          | abcdef  | '' | '' | a=2400 bcdef=600                     | a:#
          slow link of one worker             | abcdef  | '' | '' | a>bcL=1500 de>a=1200                 | a:Lbcde
          one broken link                     | abcdef  | '' | '' | a>b=3000 b>a=3000                    | b:a
          first long wait of a slow worker    | abcdef  | '' | '' | f>a=1000 cd>a=400                    | a:f
          two broken links with a common end  | abcdef  | '' | '' | a>b=3000 f>b=3000                    | b:af
          two workers miss the ledger         | abcdef  | '' | '' | ab>L=3000                            | a:L b:L
          most workers wait for the ledger    | abcdef  | '' | '' | ab>L=1500 cd>L=500                   | L:ab
          slow ledger and a slow worker       | abcdef  | '' | '' | abcdef>L=3000 a>bc=3000              | L:abcdef a:bc
          all links are slow                  | abcdef  | '' | '' | abcdef>abcdef=2000                   | ''
          slowest of the busy links           | abcdef  | '' | '' | abcdef>abcdef=400 a>b=1500           | ''
          broken link among busy links        | abcdef  | '' | '' | abcdef>abcdef=400 a>b=1600           | b:a
          burst of a replay                   | abcdef  | '' | a  | bcdef>a=2900                         | ''
          burst of a replay from one mapper   | abcdef  | '' | a  | f>a=2900                             | ''
          replay over a broken link           | abcdef  | '' | a  | f>a=3000                             | a:f
          link to a suspect blames no other   | abcdef  | a  | '' | f>a=3000 a>L=3000                    | a:Lf
          suspect stays out when all are slow | abcdef  | a  | '' | abcdef=5000                          | a:#
          half of the workers are suspected   | abcd    | ab | '' | c=5000                               | ''
          hung disk of one of two workers     | ab      | '' | '' | a=5000                               | a:#
          """)
  void attributesWaits(
      String caseName,
      String names,
      String suspected,
      String replaying,
      String waits,
      String expected) {
    List<Link> links = new ArrayList<>();
    Map<String, Long> diskWaits = new HashMap<>();
    for (String wait : waits.isEmpty() ? new String[0] : waits.split(" ", -1)) {
      String[] parts = wait.split("[>=]", -1);
      long waitMillis = Long.parseLong(parts[parts.length - 1]);
      for (String source : splitNames(parts[0])) {
        if (parts.length == 2) {
          diskWaits.put(source, waitMillis);
        } else {
          splitNames(parts[1].replace(source, ""))
              .forEach(target -> links.add(new Link(source, target, waitMillis)));
        }
      }
    }
    List<Worker> workers =
        splitNames(names).stream()
            .map(
                name ->
                    new Worker(
                        name,
                        diskWaits.getOrDefault(name, 0L),
                        suspected.contains(name),
                        replaying.contains(name)))
            .toList();

    String findings =
        HealthPolicy.attributeWaits(workers, List.of("L"), links, SLOW_MILLIS, List.of())
            .entrySet()
            .stream()
            .map(
                finding ->
                    finding.getKey()
                        + (finding.getValue().getDisk() ? ":#" : ":")
                        + String.join("", finding.getValue().getPeersList()))
            .collect(Collectors.joining(" "));

    assertThat(findings).as(caseName).isEqualTo(expected);
  }

  private static List<String> splitNames(String names) {
    return names.chars().mapToObj(Character::toString).toList();
  }
}
