// Atomic files of checksummed pieces, written and read as a stream. docs/formats/air.md has the layout.
#pragma once

#include <optional>

#include "base/os/file.h"

namespace kestrel::os {

/// What a file holds.
struct FileFormat {
  std::string_view name;  ///< Such as "checkpoint". It is stored, and appears in messages.
  std::uint32_t version = 1;
};

class CheckedFileWriter {
 public:
  CheckedFileWriter(std::filesystem::path path, FileFormat format, mode_t mode = kPublicFile);

  /// Pieces are under 4 GiB each, and come back with the same bounds. Small ones are buffered.
  void write(ByteView piece);
  /// As AtomicFile::commit.
  void commit();

 private:
  void append(std::uint32_t length, ByteView piece);

  AtomicFile file_;
  Bytes buffer_;
  std::uint64_t checksum_ = 0;
};

/// Throws FormatError for damage, another kind of file, or a version above the format's.
class CheckedFileReader {
 public:
  CheckedFileReader(const std::filesystem::path& path, FileFormat format);

  /// The version that wrote the file.
  [[nodiscard]] std::uint32_t version() const { return version_; }

  /// The next piece, already checked, and good until the next call. The file is known to be whole only once
  /// this has given nothing.
  std::optional<ByteView> next();

 private:
  ByteView take(std::size_t count, Bytes& into);

  std::string name_;
  Descriptor file_;
  std::uintmax_t unread_;
  Bytes piece_;
  std::uint64_t checksum_ = 0;
  std::uint32_t version_ = 0;
  bool ended_ = false;
};

/// For files of one piece.
void write_checked_file(const std::filesystem::path& path, FileFormat format, ByteView bytes,
                        mode_t mode = kPublicFile);
/// The same in place, which needs no free space. The file must exist, be no longer than this makes it, and
/// fit one sector, so that a crash leaves it whole.
void overwrite_checked_file(const std::filesystem::path& path, FileFormat format, ByteView bytes);
Bytes read_checked_file(const std::filesystem::path& path, FileFormat format);

}  // namespace kestrel::os
