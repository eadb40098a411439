package kestrel;

/** Why a call gave no result. kestrel.h explains each kind. */
public final class KestrelException extends RuntimeException {
  private static final long serialVersionUID = 1;

  public enum Kind { WAITING, STALE, CANCELLED, ABORTED, REFUSED, FAILED }

  final int code;
  private final String causeName;

  KestrelException(int code, String reason, String causeName) {
    super(reason);
    this.code = code;
    this.causeName = causeName;
  }

  public Kind kind() {
    return Kind.values()[Math.min(code - C.NOTHING - 1, Kind.FAILED.ordinal())];
  }

  /** Whether the terminal was only waiting or stale, so that the same call may succeed later. */
  public boolean unavailable() {
    return kind() == Kind.WAITING || kind() == Kind.STALE;
  }

  /** A stable name, such as "gap". It may be empty. */
  public String causeName() {
    return causeName;
  }
}
