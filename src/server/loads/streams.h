// Which fields and keys publishers have written outside loads, so that no load undoes a stream's values.
#pragma once

#include <algorithm>
#include <bitset>
#include <map>

#include "base/record/bytes.h"
#include "base/record/limits.h"
#include "base/record/publisher_id.h"
#include "server/loads/origins.h"

namespace kestrel::loads {

using FieldSet = std::bitset<kMaxFields>;
using WrittenFields = std::map<PublisherId, FieldSet>;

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

/// What a loader is told of writers that are none of the streams.
struct OtherWriters {
  FieldSet
      gone;      ///< The fields of publishers that may no longer write. Their values may still be the latest.
  FieldSet own;  ///< Those that only the loader has written, as an occasional publisher.
  bool has_unrecorded = false;  ///< One that has gone may have streamed before the record began.
};

struct Streams {
  WrittenFields written;
  WrittenKeys keys;
  /// The feed has values from before this record began: from release 0.6.0 or earlier, or from a rebuild's
  /// file.
  bool predate_record = false;
  std::map<PublisherId, StreamTerms> terms;  ///< Not stored, since the table of publishers is.

  void add(const WrittenFields& more);
  /// For a new table of publishers. `is_known` says whether it still has a row for one. Nothing that was
  /// written is forgotten with its writer.
  void change_terms(std::map<PublisherId, StreamTerms> next,
                    const std::function<bool(PublisherId)>& is_known);
  /// As the publisher `loader` sees them. Its own occasional writes are corrections, which its files replace.
  [[nodiscard]] std::vector<Stream> beside(PublisherId loader) const;
  [[nodiscard]] OtherWriters others(PublisherId loader) const;
};

void write_written_fields(Writer& out, const WrittenFields& written);
void write_other_writers(Writer& out, const OtherWriters& others);
void write_streams(Writer& out, const std::vector<Stream>& streams);
/// These throw FormatError.
WrittenFields read_written_fields(Reader& in);
OtherWriters read_other_writers(Reader& in);
std::vector<Stream> read_streams(Reader& in);

}  // namespace kestrel::loads
