// Which fields and keys publishers have written outside loads, so that no load undoes a stream's values.
#pragma once

#include <algorithm>
#include <bitset>
#include <map>

#include "base/record/bytes.h"
#include "base/record/limits.h"
#include "base/record/publisher_id.h"
#include "server/loads/key_ledger.h"

namespace kestrel::loads {

using FieldSet = std::bitset<kMaxFields>;
using WrittenFields = std::map<PublisherId, FieldSet>;

/// By the hashes of keys, the fields that were written. Those that are 64 apart share a bit.
using KeyWrites = std::map<std::uint64_t, std::uint64_t>;
constexpr std::uint64_t write_bit_of(FieldIndex field) { return std::uint64_t{1} << field % 64U; }

/// The keys, as long as they are few enough that looking up every write costs little. A copy is cheap.
class WrittenKeys {
 public:
  static constexpr std::size_t kMost = std::size_t{1} << 17U;

  /// As in KeyWrites. Beyond kMost keys it forgets them, and any field may have been written.
  [[nodiscard]] std::uint64_t fields_of(std::uint64_t hash) const;
  [[nodiscard]] bool is_full() const { return count_ > kMost; }
  void add(const KeyWrites& writes);

  void write(Writer& out) const;
  /// Throws FormatError.
  static WrittenKeys read(Reader& in);

 private:
  KeyLedger keys_;
  std::size_t count_ = 0;
};

/// What the table of publishers says of one that may write.
struct StreamTerms {
  std::string name;                   ///< Empty for the writer of a feed without publishers.
  std::vector<std::string> prefixes;  ///< Empty for every key.
  std::vector<std::string> fields;    ///< Empty for every field.
  bool is_occasional = false;
  bool has_streamed = false;  ///< It has, or may have, done more than load.
  /// Those whose heir it is, at any remove. What they have written counts as its own.
  std::vector<PublisherId> forebears;
};

/// A publisher that writes outside loads, as a loader is told of it.
struct Stream {
  StreamTerms terms;
  FieldSet written;  ///< Empty if only an earlier release has seen its writes.

  [[nodiscard]] bool declares(std::string_view name) const {
    return std::ranges::count(terms.fields, name) > 0;
  }
  [[nodiscard]] bool may_have_written(FieldIndex field, std::string_view name) const {
    return (terms.fields.empty() || declares(name)) && (written.none() || written[field]);
  }
  /// Whether its writes of the field are live values, and no corrections by hand.
  [[nodiscard]] bool streams(FieldIndex field, std::string_view name) const {
    return may_have_written(field, name) && (declares(name) || (written.any() && !terms.is_occasional));
  }
};

struct Streams {
  WrittenFields written;
  WrittenKeys keys;
  bool predate_record = false;               ///< The feed comes from a release that did not keep `written`.
  std::map<PublisherId, StreamTerms> terms;  ///< Not stored, since the table of publishers is.

  void add(const WrittenFields& more);
  /// As the publisher `loader` sees them. Its own occasional writes are corrections, which its files replace.
  [[nodiscard]] std::vector<Stream> beside(PublisherId loader) const;
};

void write_written_fields(Writer& out, const WrittenFields& written);
void write_key_writes(Writer& out, const KeyWrites& writes);
void write_streams(Writer& out, const std::vector<Stream>& streams);
/// These throw FormatError.
WrittenFields read_written_fields(Reader& in);
KeyWrites read_key_writes(Reader& in);
std::vector<Stream> read_streams(Reader& in);

}  // namespace kestrel::loads
