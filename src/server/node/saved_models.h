// The pages' models on disk, so that a server which has just started can air pages at once.
#pragma once

#include <filesystem>

#include "server/broadcast/multiplex.h"

namespace kestrel::node {

/// The channels' models, and the schema that they are of. Empty until every channel has its own.
Bytes models_to_save(const broadcast::Multiplex& multiplex);
/// Throws std::system_error.
void write_saved_models(const std::filesystem::path& data_folder, ByteView models);
/// Empty if the file is missing or cannot be used, since models can be learned again.
Bytes read_saved_models(const std::filesystem::path& data_folder);
/// Does nothing with those of another schema.
void restore_models(broadcast::Multiplex& multiplex, ByteView models);

}  // namespace kestrel::node
