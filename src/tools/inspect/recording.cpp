#include "tools/inspect/recording.h"

#include <algorithm>

namespace kestrel::inspect {
namespace {

constexpr os::FileFormat kFormat{"recorded air", 1};

}  // namespace

RecordingWriter::RecordingWriter(std::filesystem::path path, const AirSource& source)
    : file_(std::move(path), kFormat) {
  Bytes piece;
  Writer out(piece);
  out.fixed(source.feed);
  out.raw(source.root_key);
  file_.write(piece);
}

void RecordingWriter::add(ByteView datagram, Instant arrival) {
  Bytes piece;
  Writer out(piece);
  out.fixed(arrival.time_since_epoch().count());
  out.raw(datagram);
  file_.write(piece);
}

RecordingReader::RecordingReader(const std::filesystem::path& path) : file_(path, kFormat) {
  Reader in(file_.next().value_or(ByteView{}));
  source_.feed = in.fixed<FeedId>();
  std::ranges::copy(in.raw(source_.root_key.size()), source_.root_key.begin());
}

void RecordingReader::play(const std::function<void(ByteView, Instant)>& handler) {
  while (const auto piece = file_.next()) {
    Reader in(*piece);
    const Instant arrival(Duration(in.fixed<std::int64_t>()));
    handler(in.rest(), arrival);
  }
}

}  // namespace kestrel::inspect
