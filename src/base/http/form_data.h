// Bodies of the type multipart/form-data.
#pragma once

#include <map>
#include <string>

namespace kestrel::http {

/// Parts by name. A plain body is the one part, named "".
using Form = std::map<std::string, std::string>;

/// Throws InputError.
Form parse_form(const std::string& content_type, std::string body);

/// Gives the content type and the body.
std::pair<std::string, std::string> encode_form(const Form& form);

}  // namespace kestrel::http
