// A file of records that can be read more than once.
#pragma once

#include <memory>

#include "base/csv/text_source.h"

namespace kestrel::importer {

class InputFile {
 public:
  /// Plain, gzip or a zip of one file. Standard input, which is "-", and pipes are read into memory at once.
  /// Throws InputError.
  explicit InputFile(std::filesystem::path path);

  [[nodiscard]] std::string name() const { return path_.string(); }
  /// From its start, in UTF-8. An empty `encoding` converts nothing.
  [[nodiscard]] csv::TextSource text(const std::string& encoding) const;

 private:
  std::filesystem::path path_;
  std::shared_ptr<const std::string> held_;
};

}  // namespace kestrel::importer
