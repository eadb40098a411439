// The mark of a record that its last source no longer lists. The record keeps its values.
#pragma once

#include <chrono>

#include "base/record/schema.h"

namespace kestrel {
inline namespace record {

/// The field has a value only in a marked record: the UTC day of the drop, such as 20250225.
inline constexpr std::string_view kDropMarkName = "dropped_on";
inline constexpr FieldType kDropMarkType = FieldType::kInt;

/// None if the schema lacks the mark, as that of an earlier release does until it has a source.
std::optional<FieldIndex> drop_mark_of(const Schema& schema);

/// For a new feed: the schema with the mark in its first group. Throws InputError if it has no room, or uses
/// the name for a field of another type.
Schema with_drop_mark(Schema schema);
/// For a running feed, whose groups cannot change: the next version, with the mark as a group of its own.
/// It throws likewise.
Schema extended_by_drop_mark(Schema schema);

std::int64_t mark_of_day(std::chrono::sys_days day);
/// None if the number is no date.
std::optional<std::chrono::sys_days> day_of_mark(std::int64_t mark);
/// Such as "2025-02-25".
std::string spell_mark(std::int64_t mark);

}  // namespace record
}  // namespace kestrel
