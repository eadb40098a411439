#include "tools/loader/bundle_ledger.h"

#include <fmt/format.h>

#include <algorithm>
#include <map>
#include <random>

#include "base/os/checked_file.h"
#include "tools/loader/differences.h"

namespace kestrel::loader {
namespace {

constexpr os::FileFormat kLedgerFormat{"key ledger", 1};

loads::KeyLedger read_ledger(const std::filesystem::path& file) {
  try {
    const Bytes bytes = os::read_checked_file(file, kLedgerFormat);
    Reader in(bytes);
    loads::KeyLedger ledger;
    for (auto series = in.bounded<std::uint32_t>(); series != kNoSeries; --series)
      ledger.apply(LedgerChange{{series}, loads::read_hashes(in)});
    return ledger;
  } catch (const FormatError& error) {
    throw InputError(fmt::format("{} is damaged ({}): copy it from another bundle, or remove it",
                                 file.string(), error.what()));
  }
}

/// The series that has most of the keys, or else a new one. The file says nothing of a series' columns, so
/// that has no kind. Its id is random, so that two loaders need not coordinate.
SeriesId series_for(const std::vector<std::string_view>& keys, const FeedLedger& ledger) {
  std::map<SeriesId, std::size_t> shared;
  for (const std::string_view key : keys) {
    const SeriesId series = ledger.series_of(key);
    if (series != kNoSeries && 2 * ++shared[series] > keys.size()) return series;
  }
  std::random_device source;
  return std::uniform_int_distribution<std::uint32_t>(kNoSeries + 1)(source);
}

}  // namespace

std::filesystem::path bundle_ledger_path(const std::filesystem::path& bundle) {
  return bundle / "loads" / "keys";
}

std::size_t import_bundle_ledger(const std::filesystem::path& file, FeedLink& link, FeedLedger& ledger) {
  const loads::KeyLedger old = read_ledger(file);
  const std::vector<std::string> live = live_keys(link, {});
  std::map<SeriesId, std::vector<std::string_view>> by_series;
  for (const std::string& key : live) {
    for (const SeriesId series : old.listers_of(loads::key_hash(key))) by_series[series].push_back(key);
  }
  std::size_t entered = 0;
  for (auto& [old_series, keys] : by_series) {
    const SeriesId series = series_for(keys, ledger);
    std::erase_if(keys, [&](std::string_view key) { return ledger.series_of(key) != kNoSeries; });
    entered += keys.size();
    LedgerMoves moves;
    for (const std::string_view key : keys) ledger.plan(moves, key, {series});
    ledger.enter(moves);
  }
  ledger.start();
  return entered;
}

}  // namespace kestrel::loader
