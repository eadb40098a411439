// Where each value of a key came from, if not from a file that lists keys.
#pragma once

#include "base/record/limits.h"
#include "base/record/schema.h"
#include "server/loads/key_ledger.h"

namespace kestrel::loads {

/// Tells a value from others, whatever scale a rebuild gives its field. It is never 0.
std::uint32_t print_of(const Field& field, const Value& value);

struct Origin {
  enum class Kind : std::uint8_t {
    kFile,       ///< A file that lists keys set it, or nobody.
    kWritten,    ///< A publisher wrote it outside loads.
    kPassed,     ///< The same, but a file has since had another value, and no write has followed.
    kCorrected,  ///< A file that only changes values set it.
    kShared,     ///< This field or one that shares its bit was written, and release 0.7.0 did not say which.
  };
  Kind kind = Kind::kFile;
  std::uint32_t filed = 0;  ///< The print of the value that a listing file last had for it. 0 if unknown.

  [[nodiscard]] bool may_be_written() const { return kind != Kind::kFile && kind != Kind::kCorrected; }
  /// Whether a file with this value only repeats what the feed has since moved on from.
  [[nodiscard]] bool follows(const Field& field, const Value& in_file) const {
    return filed != 0 && filed == print_of(field, in_file);
  }
  bool operator==(const Origin&) const = default;
};

/// Those of one key. docs/formats/log.md describes its words.
class KeyOrigins {
 public:
  /// Fields that are this far apart share a bit.
  static constexpr std::size_t kBits = 64;
  static constexpr std::uint64_t bit_of(std::size_t field) { return std::uint64_t{1} << field % kBits; }

  /// `fields` is how many the schema has.
  KeyOrigins(std::span<const std::uint64_t> words, std::size_t fields);

  [[nodiscard]] Origin of(FieldIndex field) const;
  void set(FieldIndex field, Origin origin);
  /// Whether a load has set it since the record began, in a feed that is older than its record.
  [[nodiscard]] bool is_settled(FieldIndex field) const {
    return field < kBits && (settled_ & bit_of(field)) != 0;
  }
  void settle(FieldIndex field) { settled_ |= field < kBits ? bit_of(field) : 0; }
  /// There is at least one, and the first has the bit of each field that is kWritten.
  [[nodiscard]] std::vector<std::uint64_t> words() const;

 private:
  [[nodiscard]] bool shares_bit(FieldIndex field) const { return field % kBits + kBits < fields_; }
  [[nodiscard]] bool has_note_on_bit(FieldIndex field) const;

  std::size_t fields_;
  std::uint64_t written_ = 0;
  std::uint64_t settled_ = 0;
  std::map<FieldIndex, Origin> notes_;  ///< Of the fields of which the bit does not tell all.
};

/// By the hashes of keys, their new words.
using OriginChanges = std::map<std::uint64_t, std::vector<std::uint64_t>>;
/// What release 0.7.0 logged in their place: the bits of the fields that were written.
using KeyWrites = std::map<std::uint64_t, std::uint64_t>;

/// The keys, as long as they are few enough that looking up every write costs little. A copy is cheap.
class WrittenKeys {
 public:
  static constexpr std::size_t kMost = std::size_t{1} << 17U;

  /// None if nothing is noted. Beyond kMost keys it forgets them, and any field may have been written.
  [[nodiscard]] std::span<const std::uint64_t> words_of(std::uint64_t hash) const;
  [[nodiscard]] std::size_t size() const { return count_; }
  [[nodiscard]] bool is_full() const { return count_ > kMost; }
  void apply(const OriginChanges& changes);
  void add(const KeyWrites& writes);

  void write(Writer& out) const;
  /// Throws FormatError.
  static WrittenKeys read(Reader& in);

 private:
  void assign(std::uint64_t hash, std::vector<std::uint64_t> words);

  KeyLedger keys_;
  std::size_t count_ = 0;
};

void write_origin_changes(Writer& out, const OriginChanges& changes);
/// These throw FormatError.
OriginChanges read_origin_changes(Reader& in);
KeyWrites read_key_writes(Reader& in);

}  // namespace kestrel::loads
