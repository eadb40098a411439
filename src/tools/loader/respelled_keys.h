// Notices a key that a spreadsheet has respelled, which would become a second record beside the true one.
#pragma once

#include "tools/loader/feed_view.h"

namespace kestrel::loader {

/// For a key that the feed lacks. Throws LoadRefused if the source lists one that differs only in its leading
/// zeros, its outer spaces or its case, and the file's sorted keys lack that.
void check_not_respelled(std::string_view key, std::span<const std::string_view> in_file,
                         loads::SourceNumber source, const FeedView& feed);

}  // namespace kestrel::loader
