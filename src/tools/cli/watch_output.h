// A watch's standard output. What waits in a pipe grows old without saying so, so at most one answer waits.
#pragma once

#include <string>

namespace kestrel::cli {

/// Throws InputError if the output is closed.
void print(const std::string& text);

class WatchOutput {
 public:
  /// Takes the place of the last update, if the reader has not begun on that. An answer that would have to
  /// wait behind something else is left out, and gives false.
  bool show(const std::string& update, bool is_answer);
  /// Takes the last update out of a pipe, if all of it and nothing else waits there.
  void withdraw_last() const;

 private:
  std::string last_;  ///< With its line end.
};

}  // namespace kestrel::cli
