// Works out how long a read would wait, from the blocks that a terminal completed and the gaps that it had.
#pragma once

#include "lab/crowd/listener.h"

namespace kestrel::lab::crowd {

/// The pages that some keys need, in the groups up to a last one.
class Needs {
 public:
  Needs(const AirMap& air, const std::vector<std::string>& keys, GroupIndex last_group);

  /// kNever if the recording ends first. The model assumes that a terminal starts with exactly the pages that
  /// the beacon tells it to keep, and that it gets no help from the hot disk.
  [[nodiscard]] Duration wait(const Hearing& hearing, Duration asked) const;

 private:
  struct Need {
    std::span<const AirMap::Chance> chances;
    bool kept = false;
  };

  [[nodiscard]] Duration all_in_hand(const Hearing& hearing, Duration asked,
                                     std::span<const Hearing::Skip> skips) const;

  std::vector<Need> needs_;
};

}  // namespace kestrel::lab::crowd
