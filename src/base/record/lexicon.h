// A numbered list of strings that can be searched.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "base/record/bytes.h"

namespace kestrel {
inline namespace record {

class Lexicon {
 public:
  static constexpr std::size_t kMaxWordBytes = 255;
  static constexpr std::size_t kSlack = 32;

  Lexicon() = default;
  explicit Lexicon(const std::vector<std::string>& words);
  /// Throws FormatError.
  Lexicon(Reader& in, std::size_t most_words);
  void write(Writer& out) const;

  [[nodiscard]] std::size_t size() const { return starts_.size() - 1; }
  /// kSlack more bytes can be read after it.
  [[nodiscard]] std::string_view operator[](std::size_t index) const {
    return {characters_.data() + starts_[index], starts_[index + 1] - starts_[index]};
  }
  [[nodiscard]] std::optional<std::size_t> find(std::string_view word) const;
  [[nodiscard]] std::size_t heap_bytes() const;

 private:
  /// Where the word is in `table_`, or where it would go.
  [[nodiscard]] std::size_t place_of(std::string_view word) const;

  std::string characters_;
  std::vector<std::uint32_t> starts_ = {0};
  std::vector<std::uint16_t> table_;  ///< Open addressing. Each entry is an index plus one, or zero.
};

}  // namespace record
}  // namespace kestrel
