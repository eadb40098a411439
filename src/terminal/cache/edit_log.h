// A byte-aligned list of edits to one page. It is cheap to append to, and is never sent.
#pragma once

#include <functional>
#include <span>

#include "base/record/layout.h"

namespace kestrel::core {

/// A number near which others, such as recent timestamps, take fewer bytes. It is one of these edits' own.
std::int64_t anchor_for(std::span<const Edit> edits);

/// The result can follow any other log that has the same anchor.
void append_edits(std::span<const Edit> edits, std::int64_t anchor, Bytes& log);

struct EditLog {
  Bytes bytes;
  std::int64_t anchor = 0;

  void append(std::span<const Edit> edits) {
    if (bytes.empty()) anchor = anchor_for(edits);
    append_edits(edits, anchor, bytes);
  }
  /// The edits' ids are their slots. Throws FormatError.
  void each_edit(const std::function<void(const Edit&)>& visit) const;
};

}  // namespace kestrel::core
