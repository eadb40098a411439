#include "base/http/form_data.h"

#include <algorithm>
#include <boost/algorithm/string/predicate.hpp>
#include <boost/algorithm/string/trim.hpp>
#include <vector>

#include "base/record/basics.h"

namespace kestrel::http {
namespace {

constexpr std::size_t kMaxParts = 5;
constexpr std::size_t kMaxPartHeadBytes = 16'384;

InputError malformed(const std::string& reason) { return InputError("the form is malformed: " + reason); }

bool is_word(std::string_view text, std::string_view word) {
  return boost::iequals(boost::trim_copy(std::string(text)), word);
}

/// Splits a header's value at the semicolons outside quotes, and takes the quotes away.
std::vector<std::string> items_of(std::string_view value) {
  std::vector<std::string> items(1);
  bool quoted = false;
  for (std::size_t at = 0; at < value.size(); ++at) {
    if (value[at] == '"') {
      quoted = !quoted;
    } else if (value[at] == ';' && !quoted) {
      items.emplace_back();
    } else {
      if (quoted && value[at] == '\\' && at + 1 < value.size()) ++at;
      items.back() += value[at];
    }
  }
  return items;
}

std::string parameter_of(std::string_view value, const std::string& name) {
  for (const std::string& item : items_of(value)) {
    const std::size_t equals = item.find('=');
    if (equals != std::string::npos && is_word(item.substr(0, equals), name))
      return boost::trim_copy(item.substr(equals + 1));
  }
  throw malformed("it lacks a " + name);
}

/// Takes a line from the text, and gives it without its CRLF or LF.
std::string_view take_line(std::string_view& text) {
  std::string_view line = text.substr(0, text.find('\n'));
  text.remove_prefix(std::min(line.size() + 1, text.size()));
  if (line.ends_with('\r')) line.remove_suffix(1);
  return line;
}

/// Takes the headers from a part, and gives its name.
std::string take_name(std::string_view& part) {
  constexpr std::string_view kDisposition = "Content-Disposition:";
  const std::size_t whole = part.size();
  std::string disposition;
  bool in_disposition = false;
  for (std::string_view line; !(line = take_line(part)).empty();) {
    if (whole - part.size() > kMaxPartHeadBytes) throw malformed("a part's headers are too long");
    const bool continues = line.front() == ' ' || line.front() == '\t';
    if (!continues) in_disposition = boost::istarts_with(line, kDisposition);
    if (in_disposition) disposition += line;
  }
  return parameter_of(disposition, "name");
}

Form read_parts(std::string_view rest, const std::string& boundary) {
  const std::string delimiter = "--" + boundary;
  const std::string last_delimiter = delimiter + "--";
  Form form;
  std::size_t parts = 0;
  const char* part_start = nullptr;
  // The line break before a delimiter is not content, so a part ends where its last line does.
  const char* part_end = nullptr;
  while (!rest.empty()) {
    const std::string_view line = take_line(rest);
    const std::string_view unpadded = line.substr(0, line.find_last_not_of(" \t") + 1);
    if (unpadded != delimiter && unpadded != last_delimiter) {
      part_end = line.data() + line.size();
      continue;
    }
    if (part_start != nullptr) {
      if (++parts > kMaxParts) throw InputError("the form has too many parts");
      std::string_view part(part_start, part_end);
      const std::string name = take_name(part);
      form[name] += part;
    }
    if (unpadded == last_delimiter) return form;
    part_start = part_end = rest.data();
  }
  throw InputError("the form is cut short");
}

}  // namespace

Form parse_form(const std::string& content_type, std::string body) {
  if (is_word(items_of(content_type).front(), "multipart/form-data"))
    return read_parts(body, parameter_of(content_type, "boundary"));
  Form form;
  form[""] = std::move(body);
  return form;
}

std::pair<std::string, std::string> encode_form(const Form& form) {
  std::string boundary;
  const auto holds_boundary = [&](const auto& part) {
    return part.second.find(boundary) != std::string::npos;
  };
  for (std::size_t number = 0; boundary.empty() || std::ranges::any_of(form, holds_boundary); ++number)
    boundary = "kestrel-form-" + std::to_string(number);
  std::string body;
  for (const auto& [name, content] : form) {
    body += "--" + boundary + "\r\nContent-Disposition: form-data; name=\"" + name + "\"\r\n\r\n";
    body.append(content).append("\r\n");
  }
  body += "--" + boundary + "--\r\n";
  return {"multipart/form-data; boundary=" + boundary, std::move(body)};
}

}  // namespace kestrel::http
