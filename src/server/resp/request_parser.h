// Cuts a connection's bytes into commands.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "server/resp/resp_limits.h"

namespace kestrel::resp {

/// A command's name, then its arguments.
using Words = std::span<const std::string_view>;

/// Takes arrays of bulk strings and inline commands, in pieces of any size and in time linear in their
/// length.
class RequestParser {
 public:
  void append(std::string_view bytes);

  /// The next whole command, good until the next call of any kind, or none. A command that breaks the
  /// protocol or announces more than `most_bytes` is a FormatError, after which the parser is of no use.
  Words next(std::size_t most_bytes = kMaxRequestBytes);

  [[nodiscard]] std::size_t held_bytes() const;

 private:
  bool read_array(std::size_t most_bytes);
  bool read_inline(std::size_t most_bytes);
  void discard_read();

  std::string buffer_;
  std::size_t start_ = 0;    ///< Of the command being read. The positions below count from it.
  std::size_t scanned_ = 0;  ///< How much of it has been read.
  std::size_t announced_ = 0;
  std::vector<std::pair<std::size_t, std::size_t>> places_;  ///< Each word's position and size.
  std::vector<std::string> inline_words_;
  std::vector<std::string_view> words_;
};

/// Compares without regard to ASCII case. `name` is in lower case.
[[nodiscard]] bool is_named(std::string_view word, std::string_view name);
/// Throws InputError, which calls the number `what`.
[[nodiscard]] std::uint64_t parse_count(std::string_view word, std::string_view what);

}  // namespace kestrel::resp
