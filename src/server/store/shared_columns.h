// Columns that several pages can share, and copy-on-write changes to them.
#pragma once

#include <memory>

#include "base/record/column.h"

namespace kestrel::store {

/// Pages grow by this many slots. Doubling would nearly double a server's memory.
inline constexpr std::size_t kSlotsPerStep = 16;
constexpr std::size_t room_for_slots(std::size_t slots) {
  return (slots + kSlotsPerStep - 1) / kSlotsPerStep * kSlotsPerStep;
}

/// A column without values, so that a field costs nothing where it is not used.
const std::shared_ptr<const Column>& blank_column(bool textual, std::size_t rows);
/// A shared one that equals it, if it is blank or has one short value throughout, as a currency often has.
std::shared_ptr<const Column> shared_like(const Column& column);

void resize_column(std::shared_ptr<const Column>& pointer, std::size_t rows);
/// Throws FormatError for a value of the wrong kind.
void set_in_column(std::shared_ptr<const Column>& pointer, std::size_t row, const Value& value);

}  // namespace kestrel::store
