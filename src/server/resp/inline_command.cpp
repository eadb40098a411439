#include "server/resp/inline_command.h"

#include <algorithm>
#include <cctype>

#include "base/record/basics.h"
#include "base/record/text.h"

namespace kestrel::resp {
namespace {

constexpr std::string_view kSpaces = " \t\r";

char take(std::string_view& line) {
  if (line.empty()) throw FormatError("unbalanced quotes in request");
  const char first = line.front();
  line.remove_prefix(1);
  return first;
}

/// What the characters after a backslash stand for, inside double quotes.
char take_escape(std::string_view& line) {
  constexpr std::string_view kLetters = "nrtba";
  constexpr std::string_view kMeanings = "\n\r\t\b\a";
  const char letter = take(line);
  const auto is_hex = [](unsigned char digit) { return std::isxdigit(digit) != 0; };
  if (letter == 'x' && line.size() >= 2 && std::ranges::all_of(line.substr(0, 2), is_hex)) {
    return from_hex(std::string{take(line), take(line)}).front();
  }
  const std::size_t known = kLetters.find(letter);
  return known == std::string::npos ? letter : kMeanings[known];
}

std::string take_quoted(std::string_view& line, char quote) {
  std::string text;
  for (char next = take(line); next != quote; next = take(line)) {
    const bool escapes = next == '\\' && (quote == '"' || line.starts_with(quote));
    text += escapes ? take_escape(line) : next;
  }
  if (!line.empty() && kSpaces.find(line.front()) == std::string::npos) {
    throw FormatError("a closing quote must be followed by a space");
  }
  return text;
}

}  // namespace

std::vector<std::string> split_inline(std::string_view line) {
  std::vector<std::string> words;
  bool inside_word = false;
  while (!line.empty()) {
    const char next = take(line);
    const bool is_space = kSpaces.find(next) != std::string::npos;
    if (!is_space && !inside_word) words.emplace_back();
    inside_word = !is_space;
    if (next == '"' || next == '\'') {
      words.back() += take_quoted(line, next);
    } else if (!is_space) {
      words.back() += next;
    }
  }
  return words;
}

}  // namespace kestrel::resp
