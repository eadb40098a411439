#include "tools/loader/file_memory.h"

#include <fmt/format.h>

#include <algorithm>
#include <numeric>
#include <unordered_set>

#include "server/loads/key_ledger.h"

namespace kestrel::loader {
namespace {

constexpr std::uint64_t kNoteFormat = 1;
/// Fewer of a file's last keys expire together by chance.
constexpr std::uint64_t kLeastCutKeys = 3;
/// So many rolls show that a source's keys do not expire at the end of its files.
constexpr std::uint64_t kLeastScatteredRolls = 3;

/// The distances are 1, 2, 3, 4, 6, 9, 13 and so on.
std::size_t next_distance(std::size_t distance) { return std::max(distance + 1, distance * 3 / 2); }

/// The records' indexes in the order of their lines.
std::vector<std::size_t> in_file_order(const importer::RecordSet& records) {
  std::vector<std::size_t> order(records.size());
  std::iota(order.begin(), order.end(), 0);
  std::ranges::sort(order, {}, [&](std::size_t index) { return records.line(index); });
  return order;
}

std::uint64_t count_dropped_last(const FileMemory& usual, const std::vector<std::string>& dropped) {
  std::unordered_set<std::uint64_t> hashes;
  for (const std::string& key : dropped) hashes.insert(loads::key_hash(key));
  std::size_t count = 0;
  for (const std::uint64_t hash : usual.last_keys) {
    if (!hashes.contains(hash)) break;
    count = next_distance(count);
  }
  return count;
}

/// Keys that may well expire together: they differ only in figures, as one contract's strikes do, or have a
/// start of their own, as one underlying's contracts have. They are in order.
bool are_one_family(std::span<const std::string_view> keys, std::string_view last_kept) {
  const auto letters = [](std::string_view key) {
    std::string text(key);
    std::erase_if(text, [](unsigned char letter) { return std::isdigit(letter) != 0; });
    return text;
  };
  const auto shared = [&](std::string_view key) {
    return std::ranges::mismatch(key, keys.front()).in1 - key.begin();
  };
  // One letter is shared by chance.
  return shared(keys.back()) > shared(last_kept) + 1 || std::ranges::all_of(keys, [&](std::string_view key) {
           return letters(key) == letters(keys.front());
         });
}

}  // namespace

FileMemory FileMemory::of(const importer::ImportedFile& file) {
  FileMemory memory{file.passed_over.surroundings().outline()};
  const std::vector<std::size_t> order = in_file_order(file.records);
  for (std::size_t distance = 1; distance <= order.size(); distance = next_distance(distance))
    memory.last_keys.push_back(loads::key_hash(file.records.key(order[order.size() - distance])));
  return memory;
}

std::string FileMemory::to_note() const {
  Bytes bytes;
  Writer out(bytes);
  out.varint(kNoteFormat);
  outline.write(out);
  out.varint(last_keys.size());
  for (const std::uint64_t hash : last_keys) out.fixed(hash);
  out.varint(scattered_rolls);
  return bytes.size() > loads::SeriesNotes::kMostNoteBytes ? "" : std::string(as_text(bytes));
}

std::optional<FileMemory> FileMemory::from_note(std::string_view text) {
  try {
    Reader in(as_bytes(text));
    if (in.varint() != kNoteFormat) return std::nullopt;
    return FileMemory{importer::Outline::read(in), loads::read_hashes(in), in.varint()};
  } catch (const FormatError&) {
    return std::nullopt;
  }
}

FileComparison::FileComparison(const importer::ImportedFile& file, const std::vector<bool>& is_new,
                               const std::vector<std::string>& dropped, const FileMemory& usual)
    : file_(file), is_new_(is_new), dropped_(dropped), usual_(usual) {
  turnover_.dropped = dropped.size();
  turnover_.dropped_last = count_dropped_last(usual, dropped);
  turnover_.heads_new_key = [&file, &is_new, order = in_file_order(file.records)](std::uint64_t line) {
    const auto below = std::ranges::upper_bound(order, line, {},
                                                [&](std::size_t index) { return file.records.line(index); });
    return below != order.end() && is_new[*below];
  };
}

std::optional<std::string> FileComparison::doubt() const {
  const std::optional<std::string> doubt =
      importer::doubt_of_outline(today_.outline, usual_.outline, turnover_);
  return doubt ? doubt : doubt_of_end();
}

std::optional<std::string> FileComparison::rewording() const {
  return importer::rewording(today_.outline, usual_.outline);
}

std::optional<std::vector<std::string_view>> FileComparison::dropped_beyond_end() const {
  const importer::RecordSet& records = file_.records;
  if (records.size() == 0 || !std::ranges::is_sorted(in_file_order(records))) return std::nullopt;
  std::vector<std::string_view> beyond;
  std::ranges::copy_if(dropped_, std::back_inserter(beyond),
                       [&](std::string_view key) { return key > records.key(records.size() - 1); });
  std::ranges::sort(beyond);
  return beyond;
}

std::optional<std::string> FileComparison::doubt_of_end() const {
  if (file_.records.size() == 0 || importer::proves_its_end(today_.outline, usual_.outline))
    return std::nullopt;
  const auto beyond = dropped_beyond_end();
  const bool ends_with_new_key = is_new_[in_file_order(file_.records).back()];
  if (today_.outline.ends_open && !usual_.outline.ends_open) {
    const bool ends_as_before =
        !usual_.last_keys.empty() && today_.last_keys.front() == usual_.last_keys.front();
    const bool reaches_end = beyond ? beyond->empty()
                                    : ends_as_before || (file_.is_last_row_whole && ends_with_new_key &&
                                                         turnover_.dropped_last == 0);
    if (!reaches_end)
      return "the last row has no line break, as its source's files have, so it may have been cut";
  }
  const std::uint64_t last = turnover_.dropped_last;
  if (last < kLeastCutKeys || 3 * last < dropped_.size()) return std::nullopt;
  const bool is_unlikely = beyond
                               ? beyond->size() >= kLeastCutKeys &&
                                     (usual_.scattered_rolls >= kLeastScatteredRolls ||
                                      !are_one_family(*beyond, file_.records.key(file_.records.size() - 1)))
                               : usual_.scattered_rolls >= kLeastScatteredRolls && !ends_with_new_key;
  if (!is_unlikely) return std::nullopt;
  return fmt::format(
      "the file lacks the last {} or more records of its source's latest file, so it may have been cut",
      last);
}

FileMemory FileComparison::next_memory(bool sets_outline) const {
  FileMemory next = today_;
  if (!importer::doubt_of_outline(today_.outline, usual_.outline, turnover_)) {
    if (!sets_outline) next.outline = today_.outline.after(usual_.outline);
  } else if (!sets_outline) {
    next.outline = usual_.outline;
  }
  if (turnover_.dropped_last < kLeastCutKeys)
    next.scattered_rolls = usual_.scattered_rolls + (dropped_.empty() ? 0 : 1);
  return next;
}

}  // namespace kestrel::loader
