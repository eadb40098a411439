#include "tools/importer/input_file.h"

#include <fmt/format.h>

#include <fstream>

#include "base/record/basics.h"

namespace kestrel::importer {

InputFile::InputFile(std::filesystem::path path) : path_(std::move(path)) {
  if (path_ != "-" && std::filesystem::is_regular_file(path_)) {
    size_ = std::filesystem::file_size(path_);
    return;
  }
  std::string whole;
  try {
    const csv::TextSource source = csv::unpacked_file(path_);
    for (std::string_view piece = source(); !piece.empty(); piece = source()) whole += piece;
  } catch (const InputError& error) {
    throw InputError(fmt::format("{}: {}", name(), error.what()));
  }
  size_ = whole.size();
  held_ = std::make_shared<const std::string>(std::move(whole));
}

bool InputFile::is_packed() const {
  std::string start(4, '\0');
  if (!held_) std::ifstream(path_).read(start.data(), std::ssize(start));
  return start.starts_with("\x1F\x8B") || start == "PK\3\4";
}

csv::TextSource InputFile::text(const std::string& encoding) const {
  constexpr std::size_t kPieceBytes = 1 << 20;
  const auto from_memory = [held = held_, at = std::size_t{0}]() mutable {
    const std::string_view piece = std::string_view(*held).substr(at, kPieceBytes);
    at += piece.size();
    return piece;
  };
  const csv::TextSource bytes = [source = held_ ? from_memory : csv::unpacked_file(path_),
                                 count = bytes_read_] {
    const std::string_view piece = source();
    *count += piece.size();
    return piece;
  };
  return encoding.empty() ? bytes : csv::decoded(bytes, encoding);
}

}  // namespace kestrel::importer
