// A body that states no length, while it comes.
#pragma once

#include <algorithm>
#include <deque>
#include <string>

namespace kestrel::http {

/// It takes little more memory than its size. Strings that grew side by side would take several times theirs,
/// in spare capacity and in the holes that they leave behind.
class GrowingBody {
 public:
  void append(std::string_view piece) { bytes_.insert(bytes_.end(), piece.begin(), piece.end()); }
  [[nodiscard]] std::size_t size() const { return bytes_.size(); }
  [[nodiscard]] std::string whole() const {
    std::string body(bytes_.size(), '\0');
    std::copy(bytes_.begin(), bytes_.end(), body.data());
    return body;
  }

 private:
  std::deque<char> bytes_;
};

}  // namespace kestrel::http
