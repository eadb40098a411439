#include "lab/measure/codecs/history_figures.h"

#include <fmt/core.h>

#include <set>

#include "format/report_codec/section_codec.h"
#include "format/report_codec/undo_codec.h"

namespace kestrel::lab::codecs {
namespace {

using report_codec::Undo;
using Cell = std::pair<RecordId, FieldIndex>;

std::size_t coded_bytes(const Schema& schema, std::size_t group, Undo undo) {
  std::size_t bytes = 0;
  for (const Bytes& part : encode_undo(schema, static_cast<GroupIndex>(group), std::move(undo)))
    bytes += part.size();
  return bytes;
}

/// Where that is cheaper, a number is given as its difference from the one that replaced it.
std::size_t bytes_as_differences(const Schema& schema, Undo undo, std::map<Cell, Value>& new_values) {
  std::ranges::stable_sort(undo.edits, {}, &Edit::id);
  std::vector<Value> bases;
  for (const Edit& edit : undo.edits) bases.push_back(new_values[{edit.id, edit.field}]);
  return coded_bytes(schema, kKeyGroup, {.keys = std::move(undo.keys)}) +
         report_codec::encode_changes(schema, {.edits = std::move(undo.edits)}, bases).size();
}

/// Those that a version's report gives as differences.
std::set<Cell> differences_in(const Schema& schema, const BySection<Bytes>& report) {
  std::set<Cell> cells;
  Changes changes;
  for (const Section section : kSections) {
    report_codec::SectionReader reader(section, report[section]);
    for (report_codec::Piece piece; reader.next(piece);) {
      report_codec::decode_changes(schema, piece.coded, changes);
      for (const Edit& edit : changes.edits) {
        if (edit.relative) cells.emplace(edit.id, edit.field);
      }
    }
  }
  return cells;
}

}  // namespace

std::string HistoryFigures::Mark::name() const { return fmt::format("Marks {:2} s apart", seconds(spacing)); }

void HistoryFigures::count(const std::string& design, std::size_t group, std::size_t bytes) {
  bytes_.try_emplace(design, layout_.group_count()).first->second[group] += bytes;
}

void HistoryFigures::add(const Changes& changes, const Replaced& replaced, Duration time) {
  length_ = time;
  const std::set<Cell> differences =
      differences_in(schema_, report_codec::encode_sections(schema_, layout_, {}, changes, replaced));
  std::map<Cell, Value> new_values;
  for (const Edit& edit : changes.edits) new_values[{edit.id, edit.field}] = edit.value;
  std::vector<Undo> undo = report_codec::undo_of(layout_, changes, replaced, layout_.all_groups());
  for (std::size_t group = 0; group < undo.size(); ++group) {
    count("Every old value", group, coded_bytes(schema_, group, undo[group]));
    count("As differences", group, bytes_as_differences(schema_, undo[group], new_values));
    for (Mark& mark : marks_) {
      for (const Edit& edit : undo[group].edits) mark.values.try_emplace({edit.id, edit.field}, edit.value);
      count(mark.name(), group, coded_bytes(schema_, group, {.keys = undo[group].keys}));
    }
    std::erase_if(undo[group].edits, [&](const Edit& edit) {
      return differences.contains({edit.id, edit.field});
    });
    count("What cannot be undone", group, coded_bytes(schema_, group, undo[group]));
  }
  for (Mark& mark : marks_) {
    if (time - mark.since < mark.spacing) continue;
    mark.since = time;
    undo.assign(undo.size(), {});
    for (auto& [cell, value] : std::exchange(mark.values, {}))
      undo[layout_.group_of(cell.second)].edits.push_back({cell.first, cell.second, false, std::move(value)});
    for (std::size_t group = 0; group < undo.size(); ++group)
      count(mark.name(), group, coded_bytes(schema_, group, undo[group]));
  }
}

void HistoryFigures::print() const {
  fmt::print("Old values, in KB/s for one airing: in all, then by group\n");
  for (const auto& [design, groups] : bytes_) {
    double all = 0;
    std::string each;
    for (const std::size_t bytes : groups) {
      const double rate = static_cast<double>(bytes) / 1000 / seconds(length_);
      all += rate;
      each += fmt::format("{:8.1f}", rate);
    }
    fmt::print("{:24}{:8.1f}{}\n", design, all, each);
  }
  fmt::print("\n");
}

}  // namespace kestrel::lab::codecs
