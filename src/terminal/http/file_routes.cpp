#include "terminal/http/file_routes.h"

#include <unistd.h>

#include <nlohmann/json.hpp>

#include "base/record/text.h"

namespace kestrel::http {
namespace {

constexpr std::string_view kFilesPath = "/v1/files/";
/// The file that passes this is still given, however large.
constexpr std::uint64_t kMostSendingBytes = std::uint64_t{64} << 20U;

nlohmann::ordered_json file_json(const inbox::FileStatus& file) {
  constexpr std::array kStates{"receiving", "whole", "no_room"};
  const files::Manifest& manifest = file.manifest;
  nlohmann::ordered_json json{{"name", manifest.name},
                              {"state", kStates.at(static_cast<std::size_t>(file.state))},
                              {"bytes", manifest.size},
                              {"received_bytes", file.received_bytes},
                              {"room_bytes", file.room_bytes},
                              {"sha256", to_hex(as_text(manifest.digest))},
                              {"signed_ns", std::to_string(manifest.signed_at.time_since_epoch().count())}};
  if (manifest.release) json["release"] = manifest.release->number.text();
  return json;
}

}  // namespace

bool FileRoutes::serves(const HttpRequest& request) {
  return request.method == "GET" && (request.path + '/').starts_with(kFilesPath);
}

Reply FileRoutes::handle(const HttpRequest& request) {
  return request.path.size() <= kFilesPath.size() ? list() : content(request.path.substr(kFilesPath.size()));
}

// Earlier releases judge later ones by the first five members.
Reply FileRoutes::list() const {
  const inbox::FileReceiver::Status status = receiver_.status();
  nlohmann::ordered_json json{{"release", files::own_release().number.text()},
                              {"started_ns", std::to_string(started_.time_since_epoch().count())},
                              {"problem", status.problem},
                              {"offered", nullptr},
                              {"user", {{"id", geteuid()}, {"layouts", own_layouts_.string()}}},
                              {"quota_bytes", receiver_.settings().quota_bytes},
                              {"files", nlohmann::ordered_json::array()}};
  if (status.air) json["offered"] = nlohmann::ordered_json::parse(files::offered_text(status.air->offered));
  for (const inbox::FileStatus& file : status.files) json["files"].push_back(file_json(file));
  return {json.dump(-1, ' ', false, nlohmann::ordered_json::error_handler_t::replace)};
}

Reply FileRoutes::content(const std::string& name) {
  for (const inbox::FileStatus& file : receiver_.status().files) {
    if (file.manifest.name != name || file.state != inbox::FileStatus::State::kWhole) continue;
    const std::uint64_t size = file.manifest.size;
    const std::uint64_t others = sending_bytes_.fetch_add(size);
    Reply reply{.type = "application/octet-stream",
                .lease = {&sending_bytes_, [size](std::atomic<std::uint64_t>* all) { *all -= size; }}};
    if (others > kMostSendingBytes) throw HttpRefusal(429, "too many large files are being fetched");
    reply.body.reserve(size);
    const auto append = [&](ByteView bytes) { reply.body += as_text(bytes); };
    if (inbox::read_checked(receiver_.settings().folder / name, file.manifest, append)) return reply;
    receiver_.check_again(name);
  }
  throw HttpRefusal(404, "there is no whole file named " + in_quotes(name));
}

}  // namespace kestrel::http
