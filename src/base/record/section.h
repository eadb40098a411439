// A report airs in two sections, so that keys and the first group can recover from a gap before the rest.
#pragma once

#include <array>

#include "base/record/layout.h"

namespace kestrel {
inline namespace record {

enum Section : std::uint8_t { kFirstSection, kOtherSection };
inline constexpr std::array kSections{kFirstSection, kOtherSection};

template <typename Thing>
using BySection = std::array<Thing, kSections.size()>;

constexpr Section section_of(GroupIndex group) {
  return group <= kFirstGroup ? kFirstSection : kOtherSection;
}

constexpr GroupSet groups_of(Section section) {
  constexpr GroupSet kFirst = only(kKeyGroup) | only(kFirstGroup);
  return section == kFirstSection ? kFirst : ~kFirst;
}

}  // namespace record
}  // namespace kestrel
