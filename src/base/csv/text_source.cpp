#include "base/csv/text_source.h"

#include <archive.h>
#include <archive_entry.h>
#include <fmt/format.h>
#include <iconv.h>

#include <cstring>
#include <memory>
#include <optional>
#include <utility>

#include "base/csv/gunzip.h"
#include "base/record/basics.h"
#include "base/record/text.h"

namespace kestrel::csv {
namespace {

constexpr std::size_t kPieceBytes = 256 * std::size_t{1024};

/// Hands a file to libarchive, which no exception may pass through.
struct Input {
  TextSource source;
  std::optional<std::string> failure;
  std::optional<std::string_view> first;  ///< A piece that has been taken from the source already.

  static la_ssize_t read(archive* /*reader*/, void* self, const void** start) {
    Input& input = *static_cast<Input*>(self);
    try {
      const std::string_view piece = input.first ? *input.first : input.source();
      input.first.reset();
      *start = piece.data();
      return std::ssize(piece);
    } catch (const InputError& error) {
      input.failure = error.what();
      return ARCHIVE_FATAL;
    }
  }
};

class Unpacker {
 public:
  explicit Unpacker(const std::filesystem::path& file) : input_{gunzipped_file(file), std::nullopt} {
    archive_read_support_format_zip(archive_.get());
    archive_read_support_format_raw(archive_.get());
    archive_read_support_format_empty(archive_.get());
    if (open() != ARCHIVE_OK) fail();
    ended_ = !next_member();
  }

  std::string_view next() {
    if (ended_) return {};
    const la_ssize_t size = archive_read_data(archive_.get(), piece_.data(), piece_.size());
    if (size < 0 || input_.failure) fail();
    total_ += static_cast<std::uint64_t>(size);
    check_size(total_);
    ended_ = size == 0;
    if (ended_ && next_member()) throw InputError("the zip holds several files: unpack the one to be read");
    return {piece_.data(), static_cast<std::size_t>(size)};
  }

 private:
  /// A zip that was written to a pipe has its members' sizes only at its end, so a zip is held whole.
  int open() {
    std::string_view piece;
    try {
      piece = input_.source();
      for (const bool is_zip = piece.starts_with("PK\3\4"); is_zip && !piece.empty();
           piece = input_.source()) {
        check_size(zip_.size() + piece.size());
        zip_ += piece;
      }
    } catch (const InputError& error) {
      input_.failure = error.what();
      return ARCHIVE_FATAL;
    }
    if (!zip_.empty()) return archive_read_open_memory(archive_.get(), zip_.data(), zip_.size());
    input_.first = piece;
    return archive_read_open(archive_.get(), &input_, nullptr, Input::read, nullptr);
  }

  static void check_size(std::uint64_t bytes) {
    if (bytes > kMaxTableBytes)
      throw InputError(fmt::format("the file passes {} GiB", kMaxTableBytes >> 30U));
  }

  /// Passes over folders and what macOS adds.
  bool next_member() {
    for (archive_entry* entry = nullptr;;) {
      const int status = archive_read_next_header(archive_.get(), &entry);
      if (input_.failure) fail();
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
                                 input_.failure.value_or(cause == nullptr ? "no detail" : cause)));
  }

  Input input_;
  std::string zip_;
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
    return flush();
  }

 private:
  /// Some encodings hold a letter back, in case a combining mark follows.
  std::string_view flush() {
    constexpr std::size_t kMostHeldBytes = 64;
    output_.resize(kMostHeldBytes);
    char* to = output_.data();
    std::size_t room = output_.size();
    iconv(converter_.get(), nullptr, nullptr, &to, &room);
    return {output_.data(), output_.size() - room};
  }

  std::string_view convert() {
    // One byte may give four letters of three bytes, and release one that was held back.
    output_.resize(12 * (input_.size() + 1));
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
