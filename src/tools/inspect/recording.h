// A stretch of air in a file: each datagram, and when it arrived.
#pragma once

#include <functional>

#include "base/os/checked_file.h"
#include "format/wire/keys.h"

namespace kestrel::inspect {

/// What it takes to verify a feed's air. None of it is secret.
struct AirSource {
  FeedId feed = 0;
  wire::PublicKey root_key{};
};

class RecordingWriter {
 public:
  RecordingWriter(std::filesystem::path path, const AirSource& source);

  void add(ByteView datagram, Instant arrival);
  /// The file appears only now.
  void commit() { file_.commit(); }

 private:
  os::CheckedFileWriter file_;
};

/// Throws FormatError.
class RecordingReader {
 public:
  explicit RecordingReader(const std::filesystem::path& path);

  [[nodiscard]] const AirSource& source() const { return source_; }
  void play(const std::function<void(ByteView datagram, Instant arrival)>& handler);

 private:
  os::CheckedFileReader file_;
  AirSource source_;
};

}  // namespace kestrel::inspect
