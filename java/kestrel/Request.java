package kestrel;

import com.sun.jna.Pointer;
import java.util.List;
import java.util.function.Function;

/** Named keys, or those of a prefix. With no fields it reads whole records. */
public record Request(List<String> keys, String prefix, int limit, String after, List<String> fields) {
  public static Request keys(List<String> keys, String... fields) {
    return new Request(List.copyOf(keys), null, 0, null, List.of(fields));
  }

  public static Request prefix(String prefix, int limit, String... fields) {
    return new Request(List.of(), prefix, limit, null, List.of(fields));
  }

  /** The same prefix, going on after this key. */
  public Request after(String key) {
    return new Request(keys, prefix, limit, key, fields);
  }

  <T> T use(Function<Pointer, T> call) {
    Pointer request = C.result(C::kestrel_request_new);
    try {
      for (String key : keys) C.check(C.kestrel_request_add_key(request, C.whole(key)));
      for (String field : fields) C.check(C.kestrel_request_add_field(request, C.whole(field)));
      if (prefix != null) C.check(C.kestrel_request_set_prefix(request, C.whole(prefix), limit));
      C.check(C.kestrel_request_set_range(request, C.whole(after), null, null));
      return call.apply(request);
    } finally {
      C.kestrel_request_free(request);
    }
  }
}
