package io.tallystream.protocol.changelog;

import io.tallystream.api.data.Columns;
import io.tallystream.protocol.proto.EncodedRows;
import io.tallystream.protocol.proto.LookupChange;
import io.tallystream.protocol.proto.TableLayout;
import io.tallystream.table.RowHashTable;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/** A partition's parts of the lookup tables. Not thread-safe. */
public final class LookupTables {
  /** The version that jobs join, and the one that is being loaded. */
  public record Lookup(RowHashTable current, RowHashTable staged) {}

  private final SortedMap<String, Lookup> lookupsByName = new TreeMap<>();

  /** Returns the tables by name. The changelog records only changes by {@link #applyChange}. */
  public SortedMap<String, Lookup> getTables() {
    return lookupsByName;
  }

  public void applyChange(LookupChange change) {
    String name = change.getTableName();
    if (!change.hasLayout()) {
      lookupsByName.remove(name);
      return;
    }
    TableLayout layout = change.getLayout();
    Lookup lookup = lookupsByName.get(name);
    RowHashTable current = lookup == null ? TableLayouts.createTable(layout) : lookup.current();
    RowHashTable staged =
        lookup == null || change.getFirst() ? TableLayouts.createTable(layout) : lookup.staged();
    Columns rows = new Columns(staged.getSchema(), 0);
    for (EncodedRows encoded : change.getRowsList()) {
      DecodedStep.decodeKeyedRows(encoded, rows);
      staged.putRows(rows, new int[rows.getRowCount()]);
    }
    if (change.getLast()) {
      if (change.getMerge()) {
        rows.clear();
        staged.getRows().exportRows(0, staged.getRowCount(), rows);
        current.putRows(rows, new int[rows.getRowCount()]);
      } else {
        current = staged;
      }
      staged = TableLayouts.createTable(layout);
    }
    lookupsByName.put(name, new Lookup(current, staged));
  }

  /** Returns the current and the staged version of every table. */
  public List<RowHashTable> listVersions() {
    return lookupsByName.values().stream()
        .flatMap(lookup -> Stream.of(lookup.current(), lookup.staged()))
        .toList();
  }
}
