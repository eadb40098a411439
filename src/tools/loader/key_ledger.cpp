#include "tools/loader/key_ledger.h"

#include <fmt/format.h>
#include <sys/file.h>
#include <xxhash.h>

#include <algorithm>

#include "base/os/checked_file.h"

namespace kestrel::loader {
namespace {

constexpr os::FileFormat kLedgerFormat{"key ledger", 1};

std::uint64_t hash_of(std::string_view bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

}  // namespace

KeySet::KeySet(std::span<const std::string> keys) {
  std::ranges::transform(keys, std::back_inserter(hashes_), hash_of);
  sort();
}

KeySet::KeySet(const importer::RecordSet& records) {
  for (std::size_t index = 0; index < records.size(); ++index) hashes_.push_back(hash_of(records.key(index)));
  sort();
}

void KeySet::sort() { std::ranges::sort(hashes_); }

bool KeySet::contains(std::string_view key) const {
  return std::ranges::binary_search(hashes_, hash_of(key));
}

std::size_t KeySet::count_shared(const KeySet& other) const {
  if (other.size() < size()) return other.count_shared(*this);
  return static_cast<std::size_t>(std::ranges::count_if(
      hashes_, [&](std::uint64_t hash) { return std::ranges::binary_search(other.hashes_, hash); }));
}

void KeySet::add(const KeySet& other) {
  std::vector<std::uint64_t> both;
  std::ranges::set_union(hashes_, other.hashes_, std::back_inserter(both));
  hashes_ = std::move(both);
}

void KeySet::remove(const KeySet& other) {
  std::erase_if(hashes_, [&](std::uint64_t hash) { return std::ranges::binary_search(other.hashes_, hash); });
}

void KeySet::write(Writer& out) const {
  out.varint(hashes_.size());
  for (const std::uint64_t hash : hashes_) out.fixed(hash);
}

KeySet KeySet::read(Reader& in) {
  KeySet keys;
  for (std::uint64_t left = in.varint(); left > 0; --left) keys.hashes_.push_back(in.fixed<std::uint64_t>());
  return keys;
}

std::filesystem::path KeyLedger::path_in(const std::filesystem::path& bundle) {
  return bundle / "loads" / "keys";
}

std::optional<KeyLedger> KeyLedger::read(const std::filesystem::path& path) {
  if (!std::filesystem::exists(path)) return std::nullopt;
  try {
    const Bytes bytes = os::read_checked_file(path, kLedgerFormat);
    Reader in(bytes);
    KeyLedger ledger;
    for (std::uint64_t left = in.varint(); left > 0; --left) ledger.series_.push_back(KeySet::read(in));
    return ledger;
  } catch (const FormatError& error) {
    throw InputError(fmt::format("{} is damaged ({}): copy it from another bundle, or remove it",
                                 path.string(), error.what()));
  }
}

void KeyLedger::update(const std::filesystem::path& path, const std::function<void(KeyLedger&)>& change) {
  os::make_folder(path.parent_path());
  const os::Descriptor folder = os::open_for_reading(path.parent_path());
  if (flock(folder.get(), LOCK_EX) != 0)
    throw std::system_error(errno, std::generic_category(), path.string());
  KeyLedger ledger = read(path).value_or(KeyLedger());
  change(ledger);
  std::erase_if(ledger.series_, [](const KeySet& keys) { return keys.size() == 0; });
  Bytes bytes;
  Writer out(bytes);
  out.varint(ledger.series_.size());
  for (const KeySet& keys : ledger.series_) keys.write(out);
  os::write_checked_file(path, kLedgerFormat, bytes);
}

/// The number of series, if the file shares no key with any.
std::size_t KeyLedger::find_series(const KeySet& file) const {
  std::size_t best = series_.size();
  std::size_t most = 0;
  for (std::size_t index = 0; index < series_.size(); ++index) {
    const std::size_t shared = series_[index].count_shared(file);
    if (shared > most) std::tie(best, most) = std::pair(index, shared);
  }
  return best;
}

const KeySet& KeyLedger::series_of(const KeySet& file) const {
  static const KeySet kNone;
  const std::size_t index = find_series(file);
  return index < series_.size() ? series_[index] : kNone;
}

void KeyLedger::move_to(std::size_t series, const KeySet& keys) {
  remove(keys);
  series_.resize(std::max(series_.size(), series + 1));
  series_[series].add(keys);
}

void KeyLedger::add_roll(const KeySet& file) { move_to(find_series(file), file); }

void KeyLedger::add_load(const KeySet& file, const KeySet& listed) {
  const KeySet& series = series_of(file);
  move_to(2 * series.count_shared(file) >= series.size() ? find_series(file) : series_.size(), listed);
}

void KeyLedger::remove(const KeySet& keys) {
  for (KeySet& series : series_) series.remove(keys);
}

}  // namespace kestrel::loader
