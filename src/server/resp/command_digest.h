// The digest of a MULTI's commands. It is stored with receipts, so docs/formats/log.md defines it.
#pragma once

#include "base/record/batch.h"
#include "server/resp/request_parser.h"

namespace kestrel::resp {

/// It depends on the words alone, so every server gives a retry the same one, whatever it makes of them.
class CommandDigest {
 public:
  /// Takes each command once, even one that is refused.
  void add(Words words);
  [[nodiscard]] BatchDigest value() const { return hash_ == 0 ? 1 : hash_; }

 private:
  using Place = std::pair<std::uint32_t, std::uint32_t>;  ///< How a field's name begins, and where it is.

  void add_word(std::string_view word);
  /// A client that keeps a record's fields in a hash map may give them in another order at each try.
  void add_by_field(Words pairs);

  std::uint64_t hash_ = 0;
  std::vector<Place> order_;  ///< Only kept for its memory.
};

}  // namespace kestrel::resp
