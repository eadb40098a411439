#include "tools/admin/new_bundle.h"

#include "base/os/file.h"
#include "server/settings/peer_key.h"
#include "tools/admin/bundled_witnesses.h"
#include "tools/admin/create_feed.h"
#include "tools/admin/settings_text.h"

namespace kestrel::admin {

NewBundle::NewBundle(const std::filesystem::path& model_file, std::filesystem::path folder, std::string name,
                     const std::vector<settings::ServerAddress>& servers,
                     std::filesystem::path authority_folder)
    : folder_(std::move(folder)),
      model_text_(as_text(os::read_file(model_file))),
      config_(settings::load_server_config(model_file)) {
  const std::filesystem::path model = absolute(model_file).lexically_normal().parent_path();
  files_["signing.key"] = os::read_file(config_.signing_key_file);
  if (config_.popularity_file) {
    files_["popularity.csv"] = os::read_file(*config_.popularity_file);
    config_.popularity_file = "popularity.csv";
  }
  files_.merge(bundle_witnesses(config_.witnesses, model_file).files);
  if (config_.tls) {
    if (authority_folder.empty()) authority_folder = model.parent_path();
    if (!has_authority_in(authority_folder))
      throw InputError("the server needs a certificate. Name the folder with authority.key as --authority");
    Certifier certifier(authority_folder);
    certifier.follow(*config_.tls);
    certificates_ = certifier.certify(config::find_server(servers, name).value().host);
    config_.tls = settings::tls_files_in("tls");
  }
  config_.name = std::move(name);
  std::ignore = settings::parse_server_config(settings_text({1, servers}), folder_ / "server.toml");
  check_unused(folder_);
  os::make_folder(folder_);
  permissions(folder_, std::filesystem::perms::owner_all);
}

std::string NewBundle::settings_text(const config::ServerList& list) const {
  return server_heading_text(config_) + shared_part_with(model_text_, list);
}

void NewBundle::write(const config::ServerList& list) const {
  write_private_files(folder_, files_);
  if (certificates_) {
    certificates_->write(folder_ / "tls");
  } else {
    settings::write_peer_key(folder_ / "peer.key", settings::read_peer_key(config_));
  }
  os::write_file(folder_ / "server.toml", as_bytes(settings_text(list)), os::kPrivateFile);
}

}  // namespace kestrel::admin
