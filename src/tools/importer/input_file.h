// A file of records that can be read more than once.
#pragma once

#include <atomic>
#include <memory>

#include "base/csv/text_source.h"

namespace kestrel::importer {

class InputFile {
 public:
  /// Plain, gzip or a zip of one file. Standard input, which is "-", and pipes are read into memory at once.
  /// Throws InputError.
  explicit InputFile(std::filesystem::path path);

  [[nodiscard]] std::string name() const { return path_.string(); }
  /// Whether it is a gzip or a zip, either of which shows it if it was cut. Standard input counts as plain.
  [[nodiscard]] bool is_packed() const;
  /// From its start, in UTF-8. An empty `encoding` converts nothing.
  [[nodiscard]] csv::TextSource text(const std::string& encoding) const;
  /// How many times over it has been read so far. A compressed file counts too many. Any thread may ask.
  [[nodiscard]] double readings() const {
    return static_cast<double>(*bytes_read_) / static_cast<double>(size_ + 1);
  }

 private:
  std::filesystem::path path_;
  std::shared_ptr<const std::string> held_;
  std::uintmax_t size_ = 0;
  std::shared_ptr<std::atomic<std::uint64_t>> bytes_read_ = std::make_shared<std::atomic<std::uint64_t>>();
};

}  // namespace kestrel::importer
