#include "base/csv/gunzip.h"

#include <unistd.h>
#include <zlib.h>

#include <cstdio>
#include <memory>
#include <utility>

#include "base/record/basics.h"

namespace kestrel::csv {
namespace {

constexpr std::size_t kInflatedBytes = 256 * std::size_t{1024};
constexpr int kGzipOnly = MAX_WBITS + 16;

[[noreturn]] void refuse_unreadable() {
  throw InputError("the file cannot be read: " + std::generic_category().message(errno));
}

class Gunzipper {
 public:
  explicit Gunzipper(const std::filesystem::path& file)
      : file_(file == "-" ? fdopen(dup(STDIN_FILENO), "rb") : std::fopen(file.c_str(), "rbe"), std::fclose) {
    if (!file_) refuse_unreadable();
    const std::string_view start = refill();
    is_gzip_ = start.starts_with("\x1F\x8B");
    constexpr std::size_t kExtraField = 12;
    is_bgzip_ =
        start.size() > kExtraField && (start[3] & 4) != 0 && start.substr(kExtraField).starts_with("BC");
    if (inflateInit2(&stream_, kGzipOnly) != Z_OK) throw std::bad_alloc();
  }
  ~Gunzipper() { inflateEnd(&stream_); }
  Gunzipper(const Gunzipper&) = delete;
  Gunzipper& operator=(const Gunzipper&) = delete;

  std::string_view next() {
    while (stream_.avail_in > 0 || !refill().empty()) {
      if (!is_gzip_) return {input_.data(), std::exchange(stream_.avail_in, 0)};
      if (const std::string_view text = inflate_some(); !text.empty()) return text;
    }
    // bgzip ends a file with an empty member.
    if (is_gzip_ && (!ended_member_ || (is_bgzip_ && stream_.total_out > 0)))
      throw InputError("unexpected end of file");
    return {};
  }

 private:
  std::string_view refill() {
    const std::size_t size = std::fread(input_.data(), 1, input_.size(), file_.get());
    if (std::ferror(file_.get()) != 0) refuse_unreadable();
    stream_.next_in = reinterpret_cast<Bytef*>(input_.data());
    stream_.avail_in = static_cast<uInt>(size);
    return {input_.data(), size};
  }

  std::string_view inflate_some() {
    if (ended_member_) inflateReset(&stream_);
    stream_.next_out = reinterpret_cast<Bytef*>(output_.data());
    stream_.avail_out = kInflatedBytes;
    const int status = inflate(&stream_, Z_NO_FLUSH);
    ended_member_ = status == Z_STREAM_END;
    if (status != Z_OK && !ended_member_)
      throw InputError(stream_.msg == nullptr ? zError(status) : stream_.msg);
    return {output_.data(), kInflatedBytes - stream_.avail_out};
  }

  std::unique_ptr<std::FILE, int (*)(std::FILE*)> file_;
  z_stream stream_{};
  std::string input_ = std::string(kInflatedBytes, '\0');
  std::string output_ = std::string(kInflatedBytes, '\0');
  bool is_gzip_ = false;
  bool is_bgzip_ = false;
  bool ended_member_ = false;
};

}  // namespace

TextSource gunzipped_file(const std::filesystem::path& file) {
  return [gunzipper = std::make_shared<Gunzipper>(file)] { return gunzipper->next(); };
}

}  // namespace kestrel::csv
