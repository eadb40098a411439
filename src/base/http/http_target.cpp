#include "base/http/http_target.h"

#include <boost/url.hpp>

namespace kestrel::http {

HttpRequest parse_target(std::string_view target) {
  namespace urls = boost::urls;
  if (!urls::make_pct_string_view(target))
    throw InputError("the URL is malformed. Write a percent sign as %25");
  // curl and browsers send symbols such as ^GSPC as they are. A parser would refuse them, and a setter
  // escapes them.
  const std::string_view path = target.substr(0, target.find('?'));
  urls::url url;
  if (path.size() < target.size()) url.set_encoded_query(target.substr(path.size() + 1));
  HttpRequest request{.path = urls::pct_string_view(path).decode()};
  const urls::encoding_opts as_form(/*space_as_plus_=*/true);
  for (const auto& parameter : url.encoded_params()) {
    if (parameter.key.empty() && !parameter.has_value) continue;
    request.query.emplace_back(parameter.key.decode(as_form), parameter.value.decode(as_form));
  }
  return request;
}

std::string target_of(const HttpRequest& request) {
  const auto escaped = [](std::string_view text) {
    return boost::urls::encode(text, boost::urls::unreserved_chars);
  };
  std::string target = request.path;
  for (char separator = '?'; const auto& [name, value] : request.query)
    target += std::exchange(separator, '&') + escaped(name) + '=' + escaped(value);
  return target;
}

}  // namespace kestrel::http
