// How one section of one version's report lies in its stream: a size, the version, the body and a checksum.
#pragma once

#include "format/wire/checksum.h"

namespace kestrel::repair {

using RecordSize = std::uint32_t;  ///< Of the whole record.
inline constexpr std::size_t kLeastRecordBytes = sizeof(RecordSize) + 1 + sizeof(wire::Checksum);

inline Bytes make_record(Version version, ByteView body) {
  Bytes record;
  record.reserve(kLeastRecordBytes + sizeof version + body.size());
  Writer out(record);
  out.fixed(RecordSize{0});
  out.varint(version);
  out.raw(body);
  const auto size = static_cast<RecordSize>(record.size() + sizeof(wire::Checksum));
  std::memcpy(record.data(), &size, sizeof size);
  out.fixed(wire::checksum_of(record));
  return record;
}

/// Signatures stop forgery. This would catch two broadcasters that coded one version in two ways.
inline bool is_intact(ByteView record) {
  const ByteView covered = record.first(record.size() - sizeof(wire::Checksum));
  return Reader(record.subspan(covered.size())).fixed<wire::Checksum>() == wire::checksum_of(covered);
}

/// Its version and its body. Throws FormatError.
inline std::pair<Version, ByteView> open_record(ByteView record) {
  Reader in(record.first(record.size() - sizeof(wire::Checksum)).subspan(sizeof(RecordSize)));
  const auto version = in.bounded<Version>(INT64_MAX);
  return {version, in.rest()};
}

}  // namespace kestrel::repair
