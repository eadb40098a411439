// Proposes a pattern for keys like those that a file has.
#pragma once

#include <bitset>
#include <cstdint>
#include <string>

namespace kestrel::drafting {

class KeyShape {
 public:
  void add(std::string_view key);

  /// It admits the codes that later files are likely to bring, but no small letter, space or odd sign that
  /// these keys lack. It fixes their length only where a spreadsheet could drop a leading zero.
  [[nodiscard]] std::string pattern() const;

 private:
  std::bitset<256> bytes_;
  std::size_t shortest_ = SIZE_MAX;
  std::size_t longest_ = 0;
  bool has_leading_zero_ = false;
};

}  // namespace kestrel::drafting
