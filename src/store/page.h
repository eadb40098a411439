// The records of one key range, by column.
#pragma once

#include <memory>

#include "record/changes.h"
#include "record/column.h"

namespace kestrel {

/// A page that has been handed out never changes: the store copies what it must before a write.
struct Page {
  KeyRange range;
  /// By field, and all of one length. An empty slot has no value in any column, the key's included.
  std::vector<std::shared_ptr<const Column>> columns;
  /// By group: the last version that edited it, or that listed, removed or rebounded anything in the page.
  std::vector<Version> changed_at;
};

using PagePointer = std::shared_ptr<const Page>;

}  // namespace kestrel
