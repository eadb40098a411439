#include "tools/importer/surroundings.h"

#include <fmt/format.h>
#include <xxhash.h>

#include <algorithm>
#include <charconv>
#include <cmath>

#include "base/record/text.h"
#include "tools/importer/problem_list.h"

namespace kestrel::importer {
namespace {

constexpr std::uint32_t kHashMask = (1U << Outline::kBits) - 1;
/// Each that is tried makes it likelier that two outlines agree by chance.
constexpr std::size_t kMostAlternatives = 24;
/// Beyond this many wordings, no single one is sought as the new one.
constexpr std::size_t kMostSearched = 100;
constexpr std::string_view kSumsColumn = "sums a column";
/// A smaller number is near some sum by chance.
constexpr int kLeastSum = 10;
constexpr double kExactly = 0.001;

std::uint64_t hash_of(std::string_view text) { return XXH3_64bits(text.data(), text.size()); }

bool is_among(double number, const std::vector<double>& sums, double tolerance) {
  return std::ranges::any_of(sums, [&](double sum) { return std::abs(std::abs(sum) - number) < tolerance; });
}

/// A total may be rounded.
bool is_among(std::uint64_t number, const std::vector<double>& sums) {
  return is_among(static_cast<double>(number), sums, number < kLeastSum ? kExactly : 1);
}

/// The amount at the end of a cell, or else zero.
double amount_in(std::string_view cell) {
  cell = csv::trimmed(cell);
  std::string digits(cell.substr(cell.find_last_not_of("0123456789,.") + 1));
  std::erase(digits, ',');
  double amount = 0;
  std::from_chars(digits.data(), digits.data() + digits.size(), amount);
  return amount;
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

}  // namespace

void Surroundings::add_line(const csv::TableRow& row, std::vector<std::uint64_t> numbers) {
  Wording wording = Wording::of(row);
  Group& group = groups_[wording.words];
  if (group.lines.empty()) {
    std::vector<std::string_view> cells;
    std::ranges::copy_if(row.cells, std::back_inserter(cells), csv::is_filled);
    group = {row.line, in_quotes(fmt::to_string(fmt::join(cells, " "))), wording.kind};
  }
  if (wording.kind == Wording::Kind::kUnknown) group.kind = wording.kind;
  Line& line = group.lines.emplace_back(Line{records_, std::move(numbers)});
  std::ranges::copy_if(line.numbers, std::back_inserter(line.loose), [&](std::uint64_t number) {
    return !is_among(number, sums_) && !is_among(number, section_sums_);
  });
  for (const std::string_view cell : row.cells) {
    const double amount = amount_in(cell);
    const double tolerance = kExactly + amount * 1e-13;  // Floats add with a little noise.
    if (amount >= kLeastSum &&
        (is_among(amount, sums_, tolerance) || is_among(amount, section_sums_, tolerance)))
      ++line.exact_sums;
  }
  section_sums_.clear();
  section_starts_.insert(records_);
  ++lines_;
  if (records_ > 0) trailer_ = std::move(wording.words);
}

void Surroundings::add_record() {
  ++records_;
  trailer_.reset();
}

void Surroundings::add_values(const Schema& schema, const Row& values) {
  sums_.resize(values.size());
  section_sums_.resize(values.size());
  for (std::size_t field = 0; field < values.size(); ++field) {
    const auto* number = std::get_if<std::int64_t>(&values[field]);
    if (number == nullptr) continue;
    auto amount = static_cast<double>(*number);
    for (auto digits = schema.fields[field].scale; digits > 0; --digits) amount /= 10;
    sums_[field] += amount;
    section_sums_[field] += amount;
  }
}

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
    return number == records_ || counts_section(line, number) || is_among(number, sums_);
  });
}

std::set<std::string> Surroundings::facts_of(const Line& line) const {
  std::set<std::string> facts;
  const auto add = [&](std::string fact) {
    while (!facts.insert(fact).second) fact += " again";
  };
  for (const std::uint64_t number : line.numbers) {
    if (number == 0) {
      add("is zero");
    } else if (number >= records_ && number - records_ <= lines_ + 1) {
      // A count may take in the header and the lines round the table.
      add(fmt::format("counts the records and {}", number - records_));
    } else if (counts_section(line, number)) {
      add("counts a section");
    }
  }
  if (line.exact_sums > 0) add(std::string(kSumsColumn));
  return facts;
}

Surroundings::Share Surroundings::share_of(const std::string& words, const Group& group) const {
  const std::uint64_t hash = hash_of(words);
  const bool is_harmless =
      group.kind == Wording::Kind::kLabel &&
      std::ranges::all_of(group.lines, [&](const Line& line) { return is_borne_out(words, line); });
  Share share = is_harmless ? Share{&group, 0, {hash}} : Share{&group, hash};
  if (group.kind == Wording::Kind::kSection) share.alternatives.push_back(-hash);
  std::set<std::string> facts = facts_of(group.lines.front());
  for (const Line& line : group.lines) {
    const std::set<std::string> own = facts_of(line);
    std::erase_if(facts, [&](const std::string& fact) { return !own.contains(fact); });
  }
  for (const std::string& fact : facts) {
    if (is_harmless && fact != kSumsColumn) continue;
    share.hash += hash_of(words + fact);
    share.alternatives.push_back(-hash_of(words + fact));
  }
  return share;
}

std::uint64_t Surroundings::trailer_hash() const { return trailer_ ? hash_of(*trailer_ + "\n") : 0; }

Outline Surroundings::outline() const {
  std::uint64_t hash = trailer_hash();
  for (const auto& [words, group] : groups_) hash += share_of(words, group).hash;
  return {static_cast<std::uint32_t>(hash & kHashMask), trailer_.has_value(), ends_open_};
}

std::optional<std::string> Surroundings::doubt(const Outline& usual) const {
  if (usual.has_trailer && !trailer_)
    return "the file does not end with the trailer that its source's files have";
  std::vector<Share> shares;
  std::uint64_t hash = usual.has_trailer ? trailer_hash() : 0;
  std::vector<std::uint64_t> alternatives;
  for (const auto& [words, group] : groups_) {
    const Share& share = shares.emplace_back(share_of(words, group));
    hash += share.hash;
    alternatives.insert(alternatives.end(), share.alternatives.begin(), share.alternatives.end());
  }
  if (can_reach(usual.hash, hash, alternatives)) return std::nullopt;
  if (shares.empty()) return "the file lacks the titles or remarks that its source's files have";
  std::ranges::sort(shares, {}, [](const Share& share) { return share.group->first_line; });
  ProblemList lines;
  for (const Share& share : shares) {
    if (shares.size() <= kMostSearched && can_reach(usual.hash, hash - share.hash, alternatives)) {
      return fmt::format("line {} is not understood, and its source's files have no such line: {}",
                         share.group->first_line, share.group->shown);
    }
    lines.add(share.group->first_line, share.group->shown);
  }
  return "the lines round the table are not those of its source's files, or a number in them no longer "
         "counts the records, sums a column or is zero:" +
         lines.lines();
}

}  // namespace kestrel::importer
