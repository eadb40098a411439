// Refuses a key that the feed lacks, if it seems to be no new instrument. Each function throws LoadRefused.
#pragma once

#include "tools/loader/feed_view.h"
#include "tools/loader/load_plan.h"

namespace kestrel::loader {

/// The source must list no other spelling of the key that the file lacks. `in_file` is in order.
void check_not_respelled(std::string_view key, std::span<const std::string_view> in_file,
                         loads::SourceNumber source, const FeedView& feed, const Checks& overruled);

/// None of the file's records with these indexes may have a key such as TOTAL, nor one that is a date or 0
/// among keys of another form.
void check_no_remarks(const importer::FileRecords& file, std::span<const std::size_t> new_keys,
                      const Checks& overruled);

}  // namespace kestrel::loader
