// Chooses the form in which each edit airs. A difference or a mask can be undone, so it is its own old
// version.
#pragma once

#include "base/record/layout.h"
#include "base/record/text_mask.h"

namespace kestrel::report_codec {

/// What the sender asks of a report's edits. The report is logged, so every server airs the same forms.
struct Forms {
  /// The air is short, so edits take the fewest bytes, whether or not they can then be undone.
  bool shortest = false;
  /// The numbers of these groups do so in any case, and their texts stay whole.
  GroupSet whole = 0;
};

}  // namespace kestrel::report_codec
