#include "server/node/saved_models.h"

#include <spdlog/spdlog.h>

#include "base/os/checked_file.h"

namespace kestrel::node {
namespace {

constexpr os::FileFormat kModelsFormat{"models", 1};
constexpr const char* kModelsFile = "models";

wire::Digest digest_of_schema(const Schema& schema) {
  Bytes bytes;
  Writer out(bytes);
  write_schema(out, schema);
  return wire::digest_of({bytes});
}

}  // namespace

Bytes models_to_save(const broadcast::Multiplex& multiplex) {
  const Schema& schema = multiplex.stores().schema();
  Bytes bytes;
  Writer out(bytes);
  out.sized(digest_of_schema(schema));
  for (const ChannelIndex channel : multiplex.channels()) {
    const std::vector<Bytes> models = multiplex[channel].models();
    if (models.size() != schema.groups.size()) return {};
    for (const Bytes& model : models) out.sized(model);
  }
  return bytes;
}

void write_saved_models(const std::filesystem::path& data_folder, ByteView models) {
  os::write_checked_file(data_folder / kModelsFile, kModelsFormat, models);
}

Bytes read_saved_models(const std::filesystem::path& data_folder) {
  try {
    if (exists(data_folder / kModelsFile))
      return os::read_checked_file(data_folder / kModelsFile, kModelsFormat);
  } catch (const std::runtime_error& error) {
    spdlog::warn("ignoring {}: {}", (data_folder / kModelsFile).string(), error.what());
  }
  return {};
}

void restore_models(broadcast::Multiplex& multiplex, ByteView models) {
  const Schema& schema = multiplex.stores().schema();
  try {
    Reader in(models);
    if (in.done() || !std::ranges::equal(in.sized(), digest_of_schema(schema))) return;
    for (const ChannelIndex channel : multiplex.channels()) {
      std::vector<ByteView> own(schema.groups.size());
      for (ByteView& model : own) model = in.sized();
      multiplex[channel].restore_models(own);
    }
  } catch (const FormatError& error) {
    spdlog::warn("ignoring the saved models: {}", error.what());
  }
}

}  // namespace kestrel::node
