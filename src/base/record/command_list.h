// A batch's commands, packed as they travel between servers.
#pragma once

#include <initializer_list>
#include <utility>

#include "base/record/value_view.h"

namespace kestrel {
inline namespace record {

struct Command {
  enum class Kind : std::uint8_t {
    kSet,     ///< Sets fields, and lists the key if it is new. No value clears a field.
    kClear,   ///< Clears fields of a listed key.
    kDelete,  ///< Delists the key.
    kRead,    ///< Reads the record as the commands before it left it.
    kAdd,     ///< Adds to the number in one field, as a kSet of the sum would. No value counts as zero.
    kAppend,  ///< Adds an entry to the tape that the key names. The key's field has how many that keeps.
  };
  Kind kind = Kind::kSet;
  std::string key;
  std::vector<std::pair<FieldIndex, Value>> fields;
  bool keeps_listing = false;  ///< A kSet does not list a new key, and a kClear does not delist.
  bool may_list = true;        ///< Otherwise a kSet that would list a new key is refused.
};

/// Fields that are 64 apart share a bit.
using FieldMask = std::uint64_t;
inline constexpr FieldMask kWholeRecord = ~FieldMask{0};

/// For tables in memory. Another build may give another.
inline std::uint64_t quick_hash(std::string_view key) { return std::hash<std::string_view>{}(key); }

/// A packed value starts with 0 for none, with the count of a number's bytes, or with this plus a text's.
inline constexpr std::uint64_t kPackedText = sizeof(std::uint64_t) + 1;

inline ValueView read_packed_value(Reader& in) {
  const std::uint64_t size = in.varint();
  if (size == 0) return {};
  if (size >= kPackedText) return ValueView(as_text(in.raw(size - kPackedText)));
  std::uint64_t word = 0;
  if (in.remaining() >= sizeof word) [[likely]] {
    std::memcpy(&word, in.raw(size).data(), sizeof word);
  } else {
    std::memcpy(&word, in.raw(size).data(), size);
  }
  return ValueView(unzigzag(word & UINT64_MAX >> 8 * (sizeof word - size)));
}

/// A Command within a CommandList. It is good until the list changes.
struct CommandView {
  Command::Kind kind = Command::Kind::kSet;
  bool keeps_listing = false;
  bool may_list = true;
  std::string_view key;
  /// A write that gives no field a value may list or delist its key, so it counts as the whole record. A read
  /// has none.
  FieldMask written = 0;
  ByteView packed_fields;      ///< It may go on past them.
  std::uint64_t key_hash = 0;  ///< From quick_hash.

  [[nodiscard]] std::size_t field_count() const { return Reader(packed_fields).varint(); }
  /// Calls `visit(FieldIndex, ValueView)` for each, in order.
  void for_each_field(const auto& visit) const {
    Reader in(packed_fields);
    for (std::uint64_t left = in.varint(); left > 0; --left) {
      const auto field = static_cast<FieldIndex>(in.varint());
      visit(field, read_packed_value(in));
    }
  }
  operator Command() const;  // NOLINT(google-explicit-constructor): it is the same command
};

/// It takes two blocks of memory, however many commands it has.
class CommandList {
 public:
  using value_type = Command;  // NOLINT(readability-identifier-naming): for std::back_inserter

  class Iterator {
   public:
    // NOLINTBEGIN(readability-identifier-naming): the standard's names
    using value_type = CommandView;
    using difference_type = std::ptrdiff_t;
    // NOLINTEND(readability-identifier-naming)

    Iterator() = default;
    Iterator(const CommandList& list, std::size_t index) : list_(&list), index_(index) {}
    CommandView operator*() const { return (*list_)[index_]; }
    Iterator& operator++() {
      ++index_;
      return *this;
    }
    Iterator operator++(int) { return {*list_, index_++}; }  // NOLINT(cert-dcl21-cpp): ranges require it so
    bool operator==(const Iterator&) const = default;

   private:
    const CommandList* list_ = nullptr;
    std::size_t index_ = 0;
  };

  CommandList() = default;
  CommandList(std::initializer_list<Command> commands);
  CommandList(
      const std::vector<Command>& commands);  // NOLINT(google-explicit-constructor): it is the same list

  void push_back(const Command& command);

  [[nodiscard]] std::size_t size() const { return headings_.size(); }
  [[nodiscard]] bool empty() const { return headings_.empty(); }
  [[nodiscard]] std::size_t reads() const { return reads_; }
  [[nodiscard]] std::size_t appends() const { return appends_; }
  [[nodiscard]] std::size_t writes() const { return size() - reads_; }
  /// The bytes of the keys and of the text, and four for each command and each field.
  [[nodiscard]] std::size_t weight() const { return weight_; }

  CommandView operator[](std::size_t index) const {
    const Heading& heading = headings_[index];
    const ByteView rest = ByteView(bytes_).subspan(heading.key_at);
    return {static_cast<Command::Kind>(heading.code % kKeepsListing),
            (heading.code & kKeepsListing) != 0,
            (heading.code & kMayNotList) == 0,
            as_text(rest.first(heading.key_size)),
            heading.written,
            rest.subspan(heading.key_size),
            heading.key_hash};
  }
  [[nodiscard]] CommandView front() const { return (*this)[0]; }
  [[nodiscard]] CommandView back() const { return (*this)[size() - 1]; }
  [[nodiscard]] Iterator begin() const { return {*this, 0}; }
  [[nodiscard]] Iterator end() const { return {*this, size()}; }

  /// Shows `change` each command, to alter. If that throws, the list stays as it was.
  void rewrite(const auto& change) {
    CommandList changed;
    for (Command command : *this) {
      change(command);
      changed.push_back(command);
    }
    *this = std::move(changed);
  }

  void write(Writer& out) const { out.sized(bytes_); }
  /// Throws FormatError.
  static CommandList read(Reader& in);

 private:
  static constexpr unsigned kKeepsListing = 8;  ///< Added to a command's kind.
  static constexpr unsigned kMayNotList = 16;   ///< Likewise.
  static_assert(static_cast<unsigned>(Command::Kind::kAppend) < kKeepsListing);

  struct Heading {
    FieldMask written;
    std::uint64_t key_hash;
    std::uint32_t key_at;
    std::uint32_t key_size : 24;
    std::uint32_t code : 8;
  };
  class FieldTally;

  void add_heading(unsigned code, std::size_t key_at, std::size_t key_size, const FieldTally& fields);

  Bytes bytes_;
  std::vector<Heading> headings_;
  std::size_t reads_ = 0;
  std::size_t appends_ = 0;
  std::size_t weight_ = 0;
};

}  // namespace record
}  // namespace kestrel
