// The bundle for a server that is added or moves, made from another server's.
#pragma once

#include "tools/admin/certifier.h"

namespace kestrel::admin {

class NewBundle {
 public:
  /// Checks all that it can, and makes only the empty folder. `authority_folder` may be empty, and is then
  /// looked for beside the model's bundle. Throws InputError.
  NewBundle(const std::filesystem::path& model_file, std::filesystem::path folder, std::string name,
            const std::vector<settings::ServerAddress>& servers, std::filesystem::path authority_folder);

  /// Call it only with a list that is committed, since servers take each other's word for that.
  void write(const config::ServerList& list) const;
  /// Of its certificate. Empty without TLS.
  [[nodiscard]] std::string serial() const { return certificates_ ? certificates_->serial() : ""; }

 private:
  [[nodiscard]] std::string settings_text(const config::ServerList& list) const;

  std::filesystem::path folder_;
  std::string model_text_;
  settings::ServerConfig config_;  ///< With the new name, and paths within the bundle.
  std::map<std::filesystem::path, Bytes> files_;
  std::optional<TlsFolder> certificates_;
};

}  // namespace kestrel::admin
