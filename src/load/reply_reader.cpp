#include "load/reply_reader.h"

#include <utility>

#include "load/channel.h"
#include "publish/request_parser.h"
#include "record/text.h"

namespace kestrel {
namespace {

constexpr std::string_view kLineEnd = "\r\n";

std::size_t length_in(std::string_view header, char marker) {
  if (!header.starts_with(marker))
    throw FormatError("the server gave the unexpected reply " + in_quotes(header));
  const std::size_t length = parse_count(header.substr(1), "a reply's length");
  if (length > kMaxRequestBytes) throw FormatError("the server's reply is too long");
  return length;
}

}  // namespace

void ReplyReader::receive() {
  buffer_.erase(0, std::exchange(start_, 0));
  receive_(buffer_);
}

std::string_view ReplyReader::line() {
  std::size_t end = buffer_.find(kLineEnd, start_);
  for (; end == std::string::npos; end = buffer_.find(kLineEnd)) {
    if (buffer_.size() - start_ > kMaxInlineBytes) throw FormatError("the server does not speak RESP");
    receive();
  }
  const std::string_view text = std::string_view(buffer_).substr(start_, end - start_);
  start_ = end + kLineEnd.size();
  if (!text.starts_with('-')) return text;
  if (text.starts_with("-TRYAGAIN") || text.starts_with("-ERR max number of clients")) {
    throw PassingError(std::string(text.substr(1)));
  }
  throw InputError("the server refused: " + std::string(text.substr(1)));
}

std::optional<std::string_view> ReplyReader::body(std::string_view header) {
  if (header == "$-1") return std::nullopt;
  const std::size_t size = length_in(header, '$');
  while (buffer_.size() - start_ < size + kLineEnd.size()) receive();
  return std::string_view(buffer_).substr(std::exchange(start_, start_ + size + kLineEnd.size()), size);
}

std::size_t ReplyReader::array() { return length_in(line(), '*'); }

std::optional<std::string_view> ReplyReader::bulk() { return body(line()); }

void ReplyReader::skip(std::size_t count) {
  for (; count > 0; --count) {
    const std::string_view header = line();
    if (header.starts_with('*')) {
      count += length_in(header, '*');
    } else if (!header.starts_with('+') && !header.starts_with(':')) {
      body(header);
    }
  }
}

}  // namespace kestrel
