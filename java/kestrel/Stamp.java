package kestrel;

import com.sun.jna.Pointer;
import java.time.Duration;
import java.time.Instant;
import java.util.List;

/** The one committed version that an answer comes from. */
public record Stamp(
    long lineage, long version, Instant time, Duration age, List<String> silentPublishers, boolean unfinishedLoad) {
  static Stamp at(Pointer stamp) {
    return new Stamp(stamp.getLong(0), stamp.getLong(8), Instant.EPOCH.plusNanos(stamp.getLong(16)),
        Duration.ofNanos(stamp.getLong(24)), List.of(stamp.getPointer(40).getStringArray(0, "UTF-8")),
        stamp.getInt(48) != 0);
  }
}
