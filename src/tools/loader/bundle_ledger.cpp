#include "tools/loader/bundle_ledger.h"

#include <fmt/format.h>

#include <map>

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
    for (auto series = in.bounded<SeriesId>(); series != kNoSeries; --series)
      ledger.apply({series, loads::read_hashes(in)});
    return ledger;
  } catch (const FormatError& error) {
    throw InputError(fmt::format("{} is damaged ({}): copy it from another bundle, or remove it",
                                 file.string(), error.what()));
  }
}

}  // namespace

std::filesystem::path bundle_ledger_path(const std::filesystem::path& bundle) {
  return bundle / "loads" / "keys";
}

std::size_t import_bundle_ledger(const std::filesystem::path& file, FeedLink& link, FeedLedger& ledger) {
  const loads::KeyLedger old = read_ledger(file);
  const std::vector<std::string> live = live_keys(link, {});
  std::map<SeriesId, std::vector<std::string_view>> by_series;
  for (const std::string& key : live) by_series[old.series_of(loads::key_hash(key))].push_back(key);
  by_series.erase(kNoSeries);
  std::size_t entered = 0;
  for (auto& [old_series, keys] : by_series) {
    const SeriesId series = ledger.series_for_roll(keys);
    std::erase_if(keys, [&](std::string_view key) { return ledger.series_of(key) != kNoSeries; });
    entered += keys.size();
    ledger.enter(series, std::move(keys));
  }
  ledger.start();
  return entered;
}

}  // namespace kestrel::loader
