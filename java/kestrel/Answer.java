package kestrel;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.sun.jna.Pointer;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;

/** A row for each key and a column for each field, all of one version. */
public final class Answer extends Owner {
  /** Only ABSENT means that a key is not listed. */
  public enum Status { ABSENT, PRESENT, NOT_HEARD, NOT_ENTITLED }

  /** Keys of a prefix that the answer says nothing about. An empty end is none. */
  public record Omission(String channel, String start, String end, Status status) {}

  Answer(Pointer answer) {
    super(answer, C::kestrel_answer_free);
  }

  public Stamp stamp() {
    return use(answer -> Stamp.at(answer.getPointer(0)));
  }

  public int rows() {
    return use(answer -> (int) answer.getLong(8));
  }

  public List<String> fields() {
    return use(answer -> Arrays.stream(answer.getPointer(32).getPointerArray(0)).map(at -> C.text(at, 0)).toList());
  }

  /** Whether the prefix has keys past the limit. */
  public boolean more() {
    return use(answer -> answer.getInt(48) != 0);
  }

  /** Whether it has only the rows that differ from its watch's last update. */
  public boolean changesOnly() {
    return use(answer -> answer.getInt(52) != 0);
  }

  /** How many of a tape's entries came just before the first row, and expired unseen. */
  public long lost() {
    return use(answer -> answer.getLong(56));
  }

  /** How many of the entries that a tape gave last have been taken back by a restore. */
  public long withdrawn() {
    return use(answer -> answer.getLong(64));
  }

  /** The `after` with which a tape goes on from here. */
  public String position() {
    return use(answer -> C.text(answer, 72));
  }

  public List<Omission> leftOut() {
    return use(answer -> Arrays.stream(answer.getPointer(40).getPointerArray(0))
        .map(at -> new Omission(C.text(at, 0), C.text(at, 8), C.text(at, 16), Status.values()[at.getInt(24)]))
        .toList());
  }

  public String key(int row) {
    Objects.checkIndex(row, rows());
    return use(answer -> new String(bytes(length -> C.kestrel_answer_key(answer, row, length)), UTF_8));
  }

  public Status status(int row) {
    return use(answer -> Status.values()[answer.getPointer(24).getByte(Objects.checkIndex(row, rows()))]);
  }

  /** A Long, BigDecimal, Instant, String or byte[], or null for no value. */
  public Object value(int row, int column) {
    Objects.checkIndex(row, rows());
    return use(answer -> {
      Pointer field = column(answer, column);
      if (field.getPointer(8).getByte(row) == 0) return null;
      Pointer numbers = field.getPointer(16);
      Function<long[], Pointer> text = length -> C.kestrel_answer_text(answer, row, column, length);
      return switch (field.getInt(24)) {
        case 0 -> Long.valueOf(numbers.getLong(8L * row));
        case 1 -> BigDecimal.valueOf(numbers.getLong(8L * row), field.getInt(28));
        case 2 -> Instant.EPOCH.plusNanos(numbers.getLong(8L * row));
        case 3 -> new String(bytes(text), UTF_8);
        default -> bytes(text);
      };
    });
  }

  /** A whole column of ints, decimals' digits or nanoseconds, with `missing` where there is no value. */
  public long[] numbers(int column, long missing) {
    return use(answer -> {
      Pointer field = column(answer, column);
      if (rows() == 0) return new long[0];
      if (field.getPointer(16) == null) throw new IllegalArgumentException("the field has no numbers");
      long[] numbers = field.getPointer(16).getLongArray(0, rows());
      byte[] hasValue = field.getPointer(8).getByteArray(0, numbers.length);
      Arrays.setAll(numbers, row -> hasValue[row] == 0 ? missing : numbers[row]);
      return numbers;
    });
  }

  private static Pointer column(Pointer answer, int column) {
    return answer.getPointer(32).getPointer(8L * Objects.checkIndex(column, answer.getLong(16)));
  }

  private static byte[] bytes(Function<long[], Pointer> call) {
    long[] length = {0};
    return call.apply(length).getByteArray(0, (int) length[0]);
  }
}
