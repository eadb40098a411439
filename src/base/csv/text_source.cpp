#include "base/csv/text_source.h"

#include <archive.h>
#include <archive_entry.h>
#include <fmt/format.h>
#include <iconv.h>
#include <unistd.h>
#include <zlib.h>

#include <cstring>
#include <memory>
#include <utility>

#include "base/record/basics.h"
#include "base/record/text.h"

namespace kestrel::csv {
namespace {

constexpr std::size_t kPieceBytes = 256 * std::size_t{1024};

/// Reads gzip with zlib, because libarchive does not verify gzip's checksum. Other files pass unchanged.
class Gunzipper {
 public:
  explicit Gunzipper(const std::filesystem::path& file)
      : file_(file == "-" ? gzdopen(dup(STDIN_FILENO), "rb") : gzopen(file.c_str(), "rbe"), gzclose) {
    if (!file_) throw InputError("the file cannot be read: " + std::generic_category().message(errno));
  }

  [[nodiscard]] bool failed() const {
    int status = Z_OK;
    gzerror(file_.get(), &status);
    return status != Z_OK;
  }

  static la_ssize_t read(archive* reader, void* self, const void** piece) {
    auto& [file, buffer] = *static_cast<Gunzipper*>(self);
    const int size = gzread(file.get(), buffer.data(), kPieceBytes);
    *piece = buffer.data();
    int status = Z_OK;
    const char* cause = gzerror(file.get(), &status);
    if (status == Z_OK) return size;
    archive_set_error(reader, EIO, "%s", cause);
    return ARCHIVE_FATAL;
  }

 private:
  std::unique_ptr<gzFile_s, decltype(&gzclose)> file_;
  std::string piece_ = std::string(kPieceBytes, '\0');
};

class Unpacker {
 public:
  explicit Unpacker(const std::filesystem::path& file) : input_(file) {
    archive_read_support_format_zip(archive_.get());
    archive_read_support_format_raw(archive_.get());
    archive_read_support_format_empty(archive_.get());
    if (archive_read_open(archive_.get(), &input_, nullptr, Gunzipper::read, nullptr) != ARCHIVE_OK) fail();
    ended_ = !next_member();
  }

  std::string_view next() {
    if (ended_) return {};
    const la_ssize_t size = archive_read_data(archive_.get(), piece_.data(), piece_.size());
    if (size < 0 || input_.failed()) fail();
    total_ += static_cast<std::uint64_t>(size);
    if (total_ > kMaxTableBytes)
      throw InputError(fmt::format("the file passes {} GiB", kMaxTableBytes >> 30U));
    ended_ = size == 0;
    if (ended_ && next_member()) throw InputError("the zip holds several files: unpack the one to be read");
    return {piece_.data(), static_cast<std::size_t>(size)};
  }

 private:
  /// Passes over folders and what macOS adds.
  bool next_member() {
    for (archive_entry* entry = nullptr;;) {
      const int status = archive_read_next_header(archive_.get(), &entry);
      if (input_.failed()) fail();
      if (status == ARCHIVE_EOF) return false;
      if (status < ARCHIVE_WARN) fail();
      const char* path = archive_entry_pathname(entry);
      const std::string_view name = path == nullptr ? "" : path;
      if (name == "[Content_Types].xml" || name.starts_with("xl/") || name.starts_with("_rels/")) {
        throw InputError("the file is a spreadsheet: save it as CSV");
      }
      if (archive_entry_filetype(entry) != AE_IFDIR && !name.starts_with("__MACOSX/")) return true;
    }
  }

  [[noreturn]] void fail() const {
    const char* cause = archive_error_string(archive_.get());
    throw InputError(fmt::format("the file is unreadable, damaged or cut short ({})",
                                 cause == nullptr ? "no detail" : cause));
  }

  Gunzipper input_;
  std::unique_ptr<archive, decltype(&archive_read_free)> archive_{archive_read_new(), archive_read_free};
  std::string piece_ = std::string(kPieceBytes, '\0');
  std::uint64_t total_ = 0;
  bool ended_ = false;
};

class Decoder {
 public:
  Decoder(TextSource source, const std::string& encoding) : source_(std::move(source)), encoding_(encoding) {
    iconv_t converter = iconv_open("UTF-8", encoding.c_str());
    if (reinterpret_cast<std::intptr_t>(converter) == -1) {
      throw InputError(
          fmt::format("the encoding {} is unknown: `iconv --list` names them", in_quotes(encoding)));
    }
    converter_.reset(converter);
  }

  std::string_view next() {
    for (std::string_view piece = source_(); !piece.empty(); piece = source_()) {
      input_ += piece;
      if (const std::string_view text = convert(); !text.empty()) return text;
    }
    if (!input_.empty()) throw InputError("the file ends inside a character");
    return {};
  }

 private:
  std::string_view convert() {
    output_.resize(4 * input_.size());
    char* from = input_.data();
    char* to = output_.data();
    std::size_t unread = input_.size();
    std::size_t room = output_.size();
    if (iconv(converter_.get(), &from, &unread, &to, &room) == static_cast<std::size_t>(-1) &&
        errno != EINVAL) {
      throw InputError("the file is not in the encoding " + in_quotes(encoding_));
    }
    input_.erase(0, input_.size() - unread);
    return {output_.data(), output_.size() - room};
  }

  TextSource source_;
  std::string encoding_;
  std::unique_ptr<void, decltype(&iconv_close)> converter_{nullptr, iconv_close};
  std::string input_;
  std::string output_;
};

}  // namespace

TextSource unpacked_file(const std::filesystem::path& file) {
  return [unpacker = std::make_shared<Unpacker>(file)] { return unpacker->next(); };
}

TextSource whole_text(std::string text) {
  return [text = std::move(text), given = false]() mutable {
    return std::exchange(given, true) ? std::string_view() : std::string_view(text);
  };
}

TextSource decoded(TextSource source, const std::string& encoding) {
  return [decoder = std::make_shared<Decoder>(std::move(source), encoding)] { return decoder->next(); };
}

}  // namespace kestrel::csv
