// What a witness has last said, and what follows from that.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/record/basics.h"

namespace kestrel::status {

struct Testimony {
  std::string name;
  std::string behind;  ///< The destination through which it hears the air, if that is declared.
  std::string complaint = "does not answer";
  Lineage lineage = 0;
  FeedTime time;         ///< Of its newest version.
  int deaf_replies = 0;  ///< In a row.

  /// Takes a terminal's status as JSON, or empty text if none came.
  void take(const std::string& reply);
  /// To follow its name in a sentence. Empty if it can read the feed of that lineage and feed time.
  [[nodiscard]] std::string trouble(Lineage present, FeedTime now) const;
};

/// The destinations behind which every witness says that it hears nothing.
std::vector<std::string> unwitnessed_destinations(std::span<const Testimony> testimonies);

}  // namespace kestrel::status
