// A large text file, written through a buffer.
#pragma once

#include <fmt/format.h>

#include <filesystem>
#include <fstream>
#include <string>
#include <utility>

namespace kestrel::lab::generate {

/// Throws std::runtime_error if the file cannot be written. It is whole only after finish().
class TextFile {
 public:
  explicit TextFile(const std::filesystem::path& path) : path_(path), file_(path, std::ios::binary) {
    finish();
  }

  template <typename... Arguments>
  void print(fmt::format_string<Arguments...> format, Arguments&&... arguments) {
    fmt::format_to(fmt::appender(buffer_), format, std::forward<Arguments>(arguments)...);
    if (buffer_.size() > kBufferBytes) finish();
  }

  void finish() {
    file_.write(buffer_.data(), static_cast<std::streamsize>(buffer_.size())).flush();
    buffer_.clear();
    if (!file_) throw std::runtime_error("cannot write " + path_.string());
  }

 private:
  static constexpr std::size_t kBufferBytes = 1 << 20;

  std::filesystem::path path_;
  std::ofstream file_;
  fmt::memory_buffer buffer_;
};

/// `fill` is given the TextFile.
void write_text_file(const std::filesystem::path& path, const auto& fill) {
  TextFile file(path);
  fill(file);
  file.finish();
}

}  // namespace kestrel::lab::generate
