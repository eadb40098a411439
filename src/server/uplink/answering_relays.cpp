#include "server/uplink/answering_relays.h"

#include "base/os/checked_file.h"

namespace kestrel::uplink {
namespace {

constexpr os::FileFormat kRelaysFormat{"relays", 1};
constexpr std::string_view kRelaysFile = "relays";

}  // namespace

std::vector<std::string> read_answering_relays(const settings::ServerConfig& config) {
  try {
    const Bytes bytes = os::read_checked_file(config.data_folder / kRelaysFile, kRelaysFormat);
    std::vector<std::string> addresses;
    for (Reader in(bytes); in.remaining() > 0;) addresses.emplace_back(in.text());
    return addresses;
  } catch (const std::runtime_error&) {
    return {};
  }
}

bool write_answering_relays(const settings::ServerConfig& config, std::span<const std::string> addresses,
                            peers::FoldedLog& warnings) {
  Bytes bytes;
  Writer out(bytes);
  for (const std::string& address : addresses) out.text(address);
  try {
    os::write_checked_file(config.data_folder / kRelaysFile, kRelaysFormat, bytes);
    return true;
  } catch (const std::system_error& error) {
    warnings.warn("cannot record which relays answer: " + error.code().message());
    return false;
  }
}

}  // namespace kestrel::uplink
