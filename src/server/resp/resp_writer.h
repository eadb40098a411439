// Spells values in RESP 2 or 3.
#pragma once

#include <array>
#include <charconv>
#include <concepts>
#include <string>

#include "server/publishers/access.h"

namespace kestrel::resp {

enum class Protocol : std::uint8_t { kResp2 = 2, kResp3 = 3 };

using publishers::CodedError;

/// Appends to a string that outlives it.
class RespWriter {
 public:
  explicit RespWriter(std::string& out, Protocol protocol = Protocol::kResp2)
      : out_(out), protocol_(protocol) {}

  void status(std::string_view text) { line('+', text); }
  void error(std::string_view code_and_message) { line('-', code_and_message); }
  void integer(std::integral auto number) { header(':', number); }
  void array(std::size_t count) { header('*', count); }
  void map(std::size_t pairs) { protocol_ == Protocol::kResp3 ? header('%', pairs) : array(2 * pairs); }
  void null() { out_ += protocol_ == Protocol::kResp3 ? "_\r\n" : "$-1\r\n"; }
  void bulk(std::string_view text) {
    header('$', text.size());
    out_.append(text).append("\r\n");
  }
  void raw(std::string_view spelled) { out_ += spelled; }

 private:
  void header(char marker, std::integral auto number) {
    std::array<char, 24> text{marker};
    char* end = std::to_chars(&text[1], &text[text.size() - 2], number).ptr;
    *end++ = '\r';
    *end++ = '\n';
    out_.append(text.data(), static_cast<std::size_t>(end - text.data()));
  }
  /// A line break inside the text would pass as the start of another reply.
  void line(char marker, std::string_view text) {
    out_ += marker;
    for (const char character : text) out_ += character == '\r' || character == '\n' ? ' ' : character;
    out_ += "\r\n";
  }

  std::string& out_;
  Protocol protocol_;
};

}  // namespace kestrel::resp
