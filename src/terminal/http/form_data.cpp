#include "terminal/http/form_data.h"

#include <Poco/Net/MediaType.h>
#include <Poco/Net/MessageHeader.h>
#include <Poco/Net/MultipartReader.h>
#include <Poco/Net/MultipartWriter.h>
#include <Poco/StreamCopier.h>

#include <sstream>

#include "base/record/basics.h"

namespace kestrel::http {
namespace {

namespace net = Poco::Net;

constexpr std::size_t kMaxParts = 4;

Form read_parts(std::string body, const std::string& boundary) {
  // The reader would take a form that is cut short for a whole one.
  if (body.rfind("\n--" + boundary + "--") == std::string::npos) throw InputError("the form is cut short");
  std::istringstream in(std::move(body));
  net::MultipartReader reader(in, boundary);
  Form form;
  for (std::size_t parts = 0; reader.hasNextPart(); ++parts) {
    if (parts == kMaxParts) throw InputError("the form has too many parts");
    net::MessageHeader header;
    reader.nextPart(header);
    std::string disposition;
    net::NameValueCollection parameters;
    net::MessageHeader::splitParameters(header.get("Content-Disposition"), disposition, parameters);
    Poco::StreamCopier::copyToString(reader.stream(), form[parameters.get("name")]);
  }
  return form;
}

}  // namespace

Form parse_form(const std::string& content_type, std::string body) {
  try {
    const net::MediaType type(content_type);
    if (type.matches("multipart", "form-data"))
      return read_parts(std::move(body), type.getParameter("boundary"));
  } catch (const Poco::Exception& error) {
    throw InputError("the form is malformed: " + error.displayText());
  }
  Form form;
  form[""] = std::move(body);
  return form;
}

std::pair<std::string, std::string> encode_form(const Form& form) {
  std::ostringstream out;
  net::MultipartWriter writer(out);
  for (const auto& [name, content] : form) {
    net::MessageHeader header;
    header.set("Content-Disposition", "form-data; name=\"" + name + "\"");
    writer.nextPart(header);
    out << content;
  }
  writer.close();
  return {"multipart/form-data; boundary=" + writer.boundary(), std::move(out).str()};
}

}  // namespace kestrel::http
