#include "tools/importer/surroundings.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <cmath>

#include "base/csv/header.h"
#include "base/record/limits.h"
#include "base/record/text.h"
#include "tools/importer/problem_list.h"

namespace kestrel::importer {
namespace {

constexpr std::uint32_t kHashMask = (1U << Outline::kBits) - 1;
/// Each that is tried makes it likelier that two outlines agree by chance.
constexpr std::size_t kMostAlternatives = 24;
/// Beyond this many wordings, no single one is sought as the new one.
constexpr std::size_t kMostSearched = 100;
/// A smaller number is some column's sum by chance.
constexpr double kLeastSum = 10;
/// So many sets of new lines are tried for a roll that deletes nothing. One in 256 rewordings then passes.
constexpr std::size_t kMostSets = 8192;
constexpr std::size_t kShortestCode = 9;

std::uint64_t hash_of(std::string_view text) { return XXH3_64bits(text.data(), text.size()); }

std::string count_fact(const Figure& figure, std::uint64_t more) {
  return fmt::format("counts the records and {} as {}", more, figure.name);
}

void add_codes(std::string_view cell, std::vector<std::string>& codes) {
  constexpr std::string_view kDigits = "0123456789";
  for (std::size_t start = cell.find_first_of(kDigits); start != std::string::npos;) {
    const std::size_t end = std::min(cell.find_first_not_of(kDigits, start), cell.size());
    if (end - start >= kShortestCode) codes.emplace_back(cell.substr(start, end - start));
    start = cell.find_first_of(kDigits, end);
  }
}

/// With up to two of the alternatives.
bool can_reach(std::uint32_t wanted, std::uint64_t hash, std::vector<std::uint64_t> alternatives) {
  alternatives.resize(std::min(alternatives.size(), kMostAlternatives));
  alternatives.insert(alternatives.end(), {0, 0});
  for (std::size_t one = 0; one < alternatives.size(); ++one) {
    for (std::size_t other = 0; other < one; ++other) {
      if (((hash + alternatives[one] + alternatives[other]) & kHashMask) == wanted) return true;
    }
  }
  return false;
}

/// With any of the changes, the fewest first, until kMostSets have been tried.
bool can_reach_with_many(std::uint32_t wanted, std::uint64_t hash,
                         const std::vector<std::uint64_t>& changes) {
  std::vector<std::pair<std::uint64_t, std::size_t>> sets{
      {hash, 0}};  // Each has its sum and its next change.
  for (std::size_t at = 0; at < sets.size(); ++at) {
    const auto [sum, first] = sets[at];
    if ((sum & kHashMask) == wanted) return true;
    for (std::size_t next = first; next < changes.size() && sets.size() < kMostSets; ++next)
      sets.emplace_back(sum + changes[next], next + 1);
  }
  return false;
}

}  // namespace

void Surroundings::add_line(const csv::TableRow& row, std::vector<Figure> figures, bool is_heading) {
  Wording wording = Wording::of(row);
  Group& group = groups_[wording.words];
  if (group.lines.empty()) {
    std::vector<std::string_view> cells;
    std::ranges::copy_if(row.cells, std::back_inserter(cells), csv::is_filled);
    group = {row.line, in_quotes(fmt::to_string(fmt::join(cells, " "))), wording.kind};
  }
  if (wording.kind == Wording::Kind::kUnknown) group.kind = wording.kind;
  Line& line = group.lines.emplace_back(Line{
      .records_above = records_, .figures = std::move(figures), .is_heading = is_heading, .place = ++lines_});
  for (const Figure& figure : line.figures) {
    if (!is_sum(static_cast<double>(figure.number))) line.loose.push_back(figure.number);
  }
  for (const std::string_view cell : row.cells) {
    const std::vector<double> amounts = amounts_in(cell);
    line.sums +=
        std::ranges::any_of(amounts, [&](double it) { return it >= kLeastSum && is_sum(it); }) ? 1 : 0;
    if (cell.ends_with(".00") || cell.ends_with(".0"))
      std::ranges::copy(amounts, std::back_inserter(line.amounts));
    add_codes(cell, line.codes);
  }
  section_sums_.clear();
  section_starts_.insert(records_);
  last_line_ = row.line;
  if (records_ > 0) trailer_ = std::move(wording.words);
}

void Surroundings::add_record() {
  ++records_;
  above_records_.insert(lines_);
  trailer_.reset();
}

void Surroundings::add_values(const Schema& schema, const Row& values) {
  for (std::size_t field = 0; field < values.size(); ++field) {
    const auto* number = std::get_if<std::int64_t>(&values[field]);
    if (number == nullptr) continue;
    double step = 1;
    for (auto digits = schema.fields[field].scale; digits > 0; --digits) step /= 10;
    for (ColumnSums* sums : {&sums_, &section_sums_})
      sums->add(field, static_cast<double>(*number) * step, step);
  }
}

void Surroundings::add_ignored(std::size_t column, std::string_view cell) {
  if (!csv::is_value(cell)) return;
  const std::vector<double> amounts = amounts_in(cell);
  if (amounts.empty()) return;
  constexpr double kCent = 0.01;
  const double amount = csv::trimmed(cell).starts_with('-') ? -amounts.front() : amounts.front();
  for (ColumnSums* sums : {&sums_, &section_sums_})
    sums->add(kMaxFields + column, amount, amount == std::floor(amount) ? 1 : kCent);
}

bool Surroundings::is_sum(double amount) const { return sums_.has(amount) || section_sums_.has(amount); }

bool Surroundings::counts_section(const Line& line, std::uint64_t number) const {
  const auto at = section_starts_.find(line.records_above);
  const std::uint64_t start = at == section_starts_.begin() ? 0 : *std::prev(at);
  const std::uint64_t end = std::next(at) == section_starts_.end() ? records_ : *std::next(at);
  return number > 0 && (number == *at - start || number == end - *at);
}

bool Surroundings::is_borne_out(const std::string& words, const Line& line) const {
  // Records cannot follow an "End of data".
  if (words.find('#') == std::string::npos && line.records_above < records_) return false;
  return std::ranges::all_of(line.loose, [&](std::uint64_t number) {
    return number == records_ || counts_section(line, number) || sums_.has(static_cast<double>(number));
  });
}

std::set<std::string> Surroundings::facts_of(const Line& line) const {
  std::set<std::string> facts;
  const auto add = [&](std::string fact) {
    while (!facts.insert(fact).second) fact += " again";
  };
  for (const Figure& figure : line.figures) {
    const std::uint64_t number = figure.number;
    if (number == 0) {
      add("is zero as " + figure.name);
    } else if (number >= records_ && number <= std::max(records_ + lines_ + 1, last_line_)) {
      // A count may take in the header, blank lines and those round the table.
      add(count_fact(figure, number - records_));
    } else if (counts_section(line, number)) {
      add("counts a section");
    }
  }
  if (std::ranges::count(line.amounts, static_cast<double>(records_)) > 0) add("counts with decimals");
  const auto ends_in_count = [&](const std::string& code) {
    return code.ends_with(fmt::format("0{}", records_));
  };
  if (std::ranges::any_of(line.codes, ends_in_count)) add("counts in a code");
  for (std::size_t sum = 0; sum < line.sums; ++sum) add("sums a column");
  return facts;
}

Surroundings::Share Surroundings::share_of(const std::string& words, const Group& group) const {
  const std::uint64_t hash = hash_of(words);
  const bool is_harmless =
      group.kind == Wording::Kind::kLabel &&
      std::ranges::all_of(group.lines, [&](const Line& line) { return is_borne_out(words, line); });
  Share share = is_harmless ? Share{&group, 0, {hash}} : Share{&group, hash};
  std::set<std::string> facts = facts_of(group.lines.front());
  for (const Line& line : group.lines) {
    const std::set<std::string> own = facts_of(line);
    std::erase_if(facts, [&](const std::string& fact) { return !own.contains(fact); });
  }
  // A harmless label's counts are checked anyway, but the stump of a row may pass for a trailer without one.
  const auto is_idle = [&](const std::string& fact) {
    return !fact.starts_with("sums") && (words != trailer_ || !fact.starts_with(count_fact({}, 0)));
  };
  if (is_harmless) std::erase_if(facts, is_idle);
  // In any language, the first of three pages has a 1 and a 3.
  const std::vector<Figure>& first = group.lines.front().figures;
  const auto is_first_of_all = [&](const Figure& one, const Figure& next) {
    return one.number == 1 && next.number == group.lines.size();
  };
  if (std::ranges::adjacent_find(first, is_first_of_all) != first.end()) facts.insert("has every page");
  const auto has_records = [&](const Line& line) {
    return line.is_heading || above_records_.contains(line.place);
  };
  if (!group.lines.back().is_heading && std::ranges::all_of(group.lines, has_records))
    facts.insert("heads records");
  for (const std::string& fact : facts) {
    share.hash += hash_of(words + fact);
    share.alternatives.push_back(-hash_of(words + fact));
  }
  // What counted the records may be a name, as in "DAX 40". A file with a few more is not short.
  const auto passed = std::ranges::find_if(
      first, [&](const Figure& it) { return it.number < records_ && 10 * it.number >= 9 * records_; });
  if (passed != first.end()) share.alternatives.push_back(hash_of(words + count_fact(*passed, 0)));
  // These lines may be new altogether.
  if (is_harmless || group.kind == Wording::Kind::kSection) share.alternatives.push_back(-share.hash);
  return share;
}

std::uint64_t Surroundings::trailer_hash() const { return trailer_ ? hash_of(*trailer_ + "\n") : 0; }

Outline Surroundings::outline() const {
  std::uint64_t hash = trailer_hash();
  for (const auto& [words, group] : groups_) hash += share_of(words, group).hash;
  return {static_cast<std::uint32_t>(hash & kHashMask), trailer_.has_value(), ends_open_};
}

Outline Surroundings::with_new_trailer(const Outline& usual) const {
  if (usual.has_trailer || !trailer_ || doubt(usual)) return usual;
  const std::uint64_t hash = usual.hash + trailer_hash() + share_of(*trailer_, groups_.at(*trailer_)).hash;
  const Outline learnt{static_cast<std::uint32_t>(hash & kHashMask), true, false};
  return doubt(learnt) ? usual : learnt;
}

Surroundings::Tally Surroundings::tally(const Outline& usual) const {
  Tally tally{.hash = usual.has_trailer ? trailer_hash() : 0};
  for (const auto& [words, group] : groups_) {
    const Share& share = tally.shares.emplace_back(share_of(words, group));
    tally.hash += share.hash;
    std::ranges::copy(share.alternatives, std::back_inserter(tally.alternatives));
  }
  std::ranges::sort(tally.shares, {}, [](const Share& share) { return share.group->first_line; });
  return tally;
}

const Surroundings::Group* Surroundings::new_group(const Tally& tally, const Outline& usual) {
  if (tally.shares.size() > kMostSearched) return nullptr;
  const auto found = std::ranges::find_if(tally.shares, [&](const Share& share) {
    return can_reach(usual.hash, tally.hash - share.hash, tally.alternatives);
  });
  return found == tally.shares.end() ? nullptr : found->group;
}

bool Surroundings::is_reworded(const Outline& usual) const {
  const Tally all = tally(usual);
  const auto is_unknown = [](const Share& share) { return share.group->kind == Wording::Kind::kUnknown; };
  if (usual.hash == 0 || std::ranges::none_of(all.shares, is_unknown) ||
      can_reach(usual.hash, all.hash, all.alternatives) || new_group(all, usual) != nullptr)
    return false;
  std::vector<std::uint64_t> without;
  for (const Share& share : all.shares) {
    if (share.hash != 0) without.push_back(-share.hash);
  }
  return !can_reach_with_many(usual.hash, all.hash, without);
}

std::optional<std::string> Surroundings::doubt(const Outline& usual) const {
  if (usual.has_trailer && !trailer_)
    return "the file does not end with the trailer that its source's files have";
  const Tally all = tally(usual);
  if (can_reach(usual.hash, all.hash, all.alternatives)) return std::nullopt;
  if (all.shares.empty()) return "the file lacks the titles or remarks that its source's files have";
  if (const Group* group = new_group(all, usual)) {
    return fmt::format("line {} is not understood, and its source's files have no such line: {}",
                       group->first_line, group->shown);
  }
  ProblemList lines;
  for (const Share& share : all.shares) lines.add(share.group->first_line, share.group->shown);
  return "the lines round the table are not those of its source's files, or one no longer counts the "
         "records, "
         "sums a column, is zero or heads a section:" +
         lines.lines();
}

}  // namespace kestrel::importer
