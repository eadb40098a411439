// Reads RESP 2 replies piece by piece, in the shape that the caller expects.
#pragma once

#include <functional>
#include <optional>
#include <string>

namespace kestrel {

/// A TRYAGAIN is thrown as PassingError, any other error reply as InputError, and another shape as
/// FormatError.
class ReplyReader {
 public:
  /// `receive` appends at least one byte to its argument, or throws.
  explicit ReplyReader(std::function<void(std::string&)> receive) : receive_(std::move(receive)) {}

  /// The number of elements, which come next.
  std::size_t array();
  /// None for a null. Good until the next call.
  std::optional<std::string_view> bulk();
  /// Passes over whole replies of any shape.
  void skip(std::size_t count = 1);

 private:
  std::string_view line();
  std::optional<std::string_view> body(std::string_view header);
  void receive();

  std::function<void(std::string&)> receive_;
  std::string buffer_;
  std::size_t start_ = 0;
};

}  // namespace kestrel
