#include "server/resp/request_parser.h"

#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <cstring>
#include <optional>
#include <utility>

#include "base/record/text.h"
#include "server/resp/inline_command.h"

namespace kestrel::resp {
namespace {

constexpr std::size_t kMostLengthDigits = 10;

[[noreturn]] void refuse_size(std::size_t most_bytes) {
  throw FormatError(fmt::format("a request may take at most {} bytes", most_bytes));
}

/// Reads a line such as $12 at `at`, and moves past it. None if it has not all arrived.
std::optional<std::size_t> read_length(std::string_view text, std::size_t& at, char marker) {
  if (at == text.size()) return std::nullopt;
  if (text[at] != marker) {
    throw FormatError(fmt::format("expected '{}', got {}", marker, in_quotes(text.substr(at, 1))));
  }
  std::size_t length = 0;
  std::size_t end = at + 1;
  for (; end < text.size() && text[end] >= '0' && text[end] <= '9'; ++end) {
    if (end - at > kMostLengthDigits) throw FormatError("a length is too long");
    length = length * 10 + static_cast<std::size_t>(text[end] - '0');
  }
  if (end + 2 > text.size()) return std::nullopt;
  if (end == at + 1 || text[end] != '\r' || text[end + 1] != '\n') {
    throw FormatError("a length must be digits followed by CRLF");
  }
  at = end + 2;
  return length;
}

bool ends_line(const char* two) { return std::memcmp(two, "\r\n", 2) == 0; }

/// The same for a bulk string's line with one or two digits. For anything else it does not move.
std::size_t read_short_length(std::string_view text, std::size_t& at) {
  if (text.size() - at < std::string_view("$12\r\n").size()) return 0;
  const auto first = static_cast<std::size_t>(text[at + 1] - '0');
  const auto second = static_cast<std::size_t>(text[at + 2] - '0');
  const std::size_t more = second < 10 ? 1 : 0;
  if (text[at] != '$' || first >= 10 || !ends_line(&text[at + 2 + more])) return 0;
  at += 4 + more;
  return first + more * (9 * first + second);
}

}  // namespace

void RequestParser::append(std::string_view bytes) {
  discard_read();
  buffer_ += bytes;
}

std::size_t RequestParser::held_bytes() const { return buffer_.size() + places_.size() * sizeof(places_[0]); }

void RequestParser::discard_read() {
  if (start_ == 0) return;
  buffer_.erase(0, start_);
  start_ = 0;
  if (buffer_.capacity() <= kAssuredBytes) return;
  buffer_.shrink_to_fit();
  places_.shrink_to_fit();
  words_.shrink_to_fit();
}

Words RequestParser::next(std::size_t most_bytes) {
  words_.clear();
  while (words_.empty()) {
    const bool whole = start_ < buffer_.size() &&
                       (buffer_[start_] == '*' ? read_array(most_bytes)
                                               : read_inline(std::min(most_bytes, kMaxInlineBytes)));
    if (!whole) {
      discard_read();
      return {};
    }
    start_ += scanned_;
    scanned_ = 0;
  }
  return words_;
}

bool RequestParser::read_array(std::size_t most_bytes) {
  const std::string_view text = std::string_view(buffer_).substr(start_);
  if (scanned_ == 0) {
    const std::optional<std::size_t> count = read_length(text, scanned_, '*');
    if (!count) return false;
    if (*count > kMaxRequestWords) {
      throw FormatError(fmt::format("a request may have at most {} words", kMaxRequestWords));
    }
    announced_ = *count;
  }
  std::size_t scanned = scanned_;
  std::size_t missing = announced_ - places_.size();
  for (; missing > 0; --missing) {
    std::size_t at = scanned;
    std::size_t size = read_short_length(text, at);
    if (at == scanned) [[unlikely]] {
      std::size_t after = at;
      const std::optional<std::size_t> length = read_length(text, after, '$');
      if (!length) break;
      std::tie(at, size) = std::pair(after, *length);
    }
    const std::size_t end = at + size + 2;
    if (end > most_bytes) refuse_size(most_bytes);
    if (end > text.size()) break;
    if (!ends_line(&text[end - 2])) throw FormatError("a bulk string must end in CRLF");
    words_.emplace_back(&text[at], size);
    scanned = end;
  }
  scanned_ = scanned;
  if (missing == 0 && places_.empty()) [[likely]]
    return true;
  // The buffer may move before the rest comes.
  for (const std::string_view word : words_) places_.emplace_back(word.data() - text.data(), word.size());
  words_.clear();
  if (missing > 0) return false;
  for (const auto& [at, size] : places_) words_.push_back(text.substr(at, size));
  places_.clear();
  return true;
}

bool RequestParser::read_inline(std::size_t most_bytes) {
  const std::string_view text = std::string_view(buffer_).substr(start_);
  const std::size_t end = text.find('\n', scanned_);
  scanned_ = end == std::string::npos ? text.size() : end + 1;
  if (scanned_ > most_bytes) refuse_size(most_bytes);
  if (end == std::string::npos) return false;
  inline_words_ = split_inline(text.substr(0, end));
  words_.assign(inline_words_.begin(), inline_words_.end());
  // A web page can make a browser post to loopback, and the lines of its body would pass as commands.
  if (!words_.empty() && (is_named(words_[0], "post") || is_named(words_[0], "host:"))) {
    throw FormatError("this port speaks RESP, not HTTP");
  }
  return true;
}

bool is_named(std::string_view word, std::string_view name) {
  return std::ranges::equal(word, name, [](char given, char wanted) {
    return (given >= 'A' && given <= 'Z' ? given - 'A' + 'a' : given) == wanted;
  });
}

std::uint64_t parse_count(std::string_view word, std::string_view what) {
  std::uint64_t count = 0;
  const auto [end, error] = std::from_chars(word.data(), word.data() + word.size(), count);
  if (error != std::errc() || end != word.data() + word.size()) {
    throw InputError(fmt::format("{} must be a whole number of 0 or more, not {}", what, in_quotes(word)));
  }
  return count;
}

}  // namespace kestrel::resp
