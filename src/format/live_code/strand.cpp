#include "format/live_code/strand.h"

#include <algorithm>
#include <utility>

#include "format/wire/galois.h"

namespace kestrel::live_code {
namespace {

/// Memory grows by this many shares at a time, since doubling would waste a third of it.
constexpr std::size_t kSharesAtOnce = 4;

/// Gives an equation for each of the first `wanted` unknowns, with that unknown alone. It is empty if the
/// unknown is not determined.
std::vector<Bytes> eliminate(std::vector<Bytes> equations, std::size_t wanted, std::size_t unknowns) {
  std::vector<Bytes> solved(wanted);
  for (std::size_t unknown = unknowns; unknown-- > 0;) {
    const auto found = std::ranges::find_if(equations, [&](const Bytes& each) { return each[unknown] != 0; });
    if (found == equations.end()) continue;
    Bytes pivot(found->size());
    wire::add_multiple(wire::field_inverse((*found)[unknown]), *found, pivot);
    equations.erase(found);
    for (std::vector<Bytes>* others : {&equations, &solved}) {
      for (Bytes& other : *others) {
        if (!other.empty() && other[unknown] != 0) wire::add_multiple(other[unknown], pivot, other);
      }
    }
    if (unknown < wanted) solved[unknown] = std::move(pivot);
  }
  for (const Bytes& spare : equations) {
    if (std::ranges::max(spare) != 0) throw FormatError("the live code's symbols contradict the reports");
  }
  for (Bytes& equation : solved) {
    if (!equation.empty() &&
        std::cmp_not_equal(std::ranges::count(std::span(equation).first(wanted), 0) + 1, wanted))
      equation.clear();
  }
  return solved;
}

}  // namespace

std::size_t Strand::place_of(SymbolIndex symbol) const {
  return std::ranges::find(symbols_, symbol) - symbols_.begin();
}

void Strand::add(SymbolIndex symbol, Version version, ByteView share) {
  if (held_[symbol]) {
    if (version_at(place_of(symbol)) >= version) return;
    drop(SymbolSet().set(symbol));
  }
  if (symbols_.size() == symbols_.capacity()) {
    symbols_.reserve(symbols_.size() + kSharesAtOnce);
    bytes_.reserve(symbols_.capacity() * record_bytes_);
  }
  held_.set(symbol);
  oldest_ = std::min(oldest_, version);
  symbols_.push_back(symbol);
  versions_.push_back(version);
  bytes_.insert(bytes_.end(), share.begin(), share.end());
}

void Strand::drop(SymbolSet symbols) {
  std::size_t kept = 0;
  std::vector<Version> versions;
  oldest_ = UINT64_MAX;
  for (std::size_t place = 0; place < symbols_.size(); ++place) {
    if (symbols[symbols_[place]]) continue;
    if (kept != place) std::ranges::copy(bytes_at(place), bytes_at(kept).begin());
    oldest_ = std::min(oldest_, version_at(place));
    if (place >= levelled()) versions.push_back(version_at(place));
    symbols_[kept++] = symbols_[place];
  }
  symbols_.resize(kept);
  versions_ = std::move(versions);
  bytes_.resize(kept * record_bytes_);
  held_ &= ~symbols;
  for (UnknownChange& change : unknowns_) change.lacked_by &= held_;
  std::erase_if(unknowns_, [](const UnknownChange& change) { return change.lacked_by.none(); });
}

void Strand::drop_before(Version version) {
  SymbolSet early;
  for (std::size_t place = 0; place < symbols_.size(); ++place) {
    if (version_at(place) < version) early.set(symbols_[place]);
  }
  if (early.any()) drop(early);
}

void Strand::patch(SymbolIndex row, Version version, ByteView change) {
  // A change is mostly of one cell among several.
  while (!change.empty() && change.back() == 0) change = change.first(change.size() - 1);
  const std::size_t first = std::ranges::find_if(change, std::identity()) - change.begin();
  for (std::size_t place = 0; place < symbols_.size(); ++place) {
    if (version_at(place) >= version) continue;
    const std::uint8_t factor = shape_.coefficient(symbols_[place], row);
    if (factor != 0) wire::add_multiple(factor, change.subspan(first), bytes_at(place).subspan(first));
  }
}

void Strand::patch_unknown(SymbolIndex row, Version version) {
  UnknownChange change{row};
  for (std::size_t place = 0; place < symbols_.size(); ++place) {
    if (version_at(place) < version && shape_.coefficient(symbols_[place], row) != 0)
      change.lacked_by.set(symbols_[place]);
  }
  // Changes that the same shares lack add up to one unknown.
  if (change.lacked_by.none() || std::ranges::count(unknowns_, change) != 0) return;
  unknowns_.push_back(change);
  if (unknowns_.size() > shape_.parity) drop(unknowns_.front().lacked_by);
}

void Strand::reach(Version version) {
  level_ = levelled() > 0 ? std::max(level_, version) : version;
  for (Version& own : versions_) own = std::max(own, version);
  versions_.erase(versions_.begin(),
                  std::ranges::find_if(versions_, [&](Version own) { return own != level_; }));
  if (versions_.empty()) versions_.shrink_to_fit();
  oldest_ = std::max(oldest_, version);
}

std::optional<Strand::Record> Strand::record(SymbolIndex row) const {
  const auto is_lacked = [&](const UnknownChange& change) { return change.lacked_by[row]; };
  if (!held_[row] || std::ranges::any_of(unknowns_, is_lacked)) return std::nullopt;
  const std::size_t place = place_of(row);
  return Record{version_at(place), ByteView(bytes_).subspan(place * record_bytes_, record_bytes_)};
}

bool Strand::is_whole() const {
  if (symbols_.size() < shape_.rows) return false;
  SymbolSet known = held_;
  for (const UnknownChange& change : unknowns_) known &= ~change.lacked_by;
  return (~known << (kMostSymbols - shape_.rows)).none();
}

std::vector<Bytes> Strand::equations(std::span<const SymbolIndex> missing) {
  const auto is_known = [&](SymbolIndex symbol) {
    return symbol < shape_.rows && !std::ranges::binary_search(missing, symbol);
  };
  std::vector<SymbolIndex> known;
  std::vector<const std::uint8_t*> known_bytes;
  for (std::size_t place = 0; place < symbols_.size(); ++place) {
    if (!is_known(symbols_[place])) continue;
    known.push_back(symbols_[place]);
    known_bytes.push_back(bytes_at(place).data());
  }
  std::vector<Bytes> equations;
  Bytes factors(known.size());
  for (std::size_t place = 0; place < symbols_.size(); ++place) {
    const SymbolIndex symbol = symbols_[place];
    if (is_known(symbol)) continue;
    const auto factor_of = [&](SymbolIndex row) { return shape_.coefficient(symbol, row); };
    Bytes& equation = equations.emplace_back();
    std::ranges::transform(missing, std::back_inserter(equation), factor_of);
    for (const auto& [row, lacked_by] : unknowns_) equation.push_back(lacked_by[symbol] ? factor_of(row) : 0);
    Writer(equation).raw(bytes_at(place));
    std::ranges::transform(known, factors.begin(), factor_of);
    if (!known.empty()) wire::add_multiples(factors, known_bytes, std::span(equation).last(record_bytes_));
  }
  return equations;
}

bool Strand::solve() {
  const Version version = oldest();
  if (symbols_.size() < shape_.rows) return false;
  for (std::size_t place = 0; place < symbols_.size(); ++place) {
    if (version_at(place) != version) return false;
  }
  std::vector<SymbolIndex> missing;
  for (std::size_t row = 0; row < shape_.rows; ++row) {
    if (!record(static_cast<SymbolIndex>(row))) missing.push_back(static_cast<SymbolIndex>(row));
  }
  const std::vector<Bytes> solved =
      eliminate(equations(missing), missing.size(), missing.size() + unknowns_.size());
  const bool has_all = std::ranges::none_of(solved, &Bytes::empty);
  SymbolSet spent = has_all ? ~SymbolSet() << shape_.rows : SymbolSet();
  for (std::size_t place = 0; place < missing.size(); ++place) spent[missing[place]] = !solved[place].empty();
  drop(spent);
  for (std::size_t place = 0; place < missing.size(); ++place) {
    if (spent[missing[place]]) add(missing[place], version, ByteView(solved[place]).last(record_bytes_));
  }
  reach(version);
  symbols_.shrink_to_fit();
  bytes_.shrink_to_fit();
  return has_all;
}

std::size_t Strand::memory_bytes() const {
  return sizeof(*this) + symbols_.capacity() + versions_.capacity() * sizeof(Version) + bytes_.capacity() +
         unknowns_.capacity() * sizeof(UnknownChange);
}

}  // namespace kestrel::live_code
