// Which keys were listed by files, so that a roll deletes only those of its own earlier files.
#pragma once

#include <filesystem>
#include <functional>
#include <span>
#include <vector>

#include "tools/importer/record_set.h"

namespace kestrel::loader {

/// Keys, by their 64-bit hashes.
class KeySet {
 public:
  KeySet() = default;
  explicit KeySet(std::span<const std::string> keys);
  explicit KeySet(const importer::RecordSet& records);

  [[nodiscard]] std::size_t size() const { return hashes_.size(); }
  [[nodiscard]] bool contains(std::string_view key) const;
  [[nodiscard]] std::size_t count_shared(const KeySet& other) const;
  void add(const KeySet& other);
  void remove(const KeySet& other);

  void write(Writer& out) const;
  static KeySet read(Reader& in);

 private:
  void sort();

  std::vector<std::uint64_t> hashes_;
};

/// A series is the successive files of one source. A file continues the series with which it shares most
/// keys. A key is in one series at most.
class KeyLedger {
 public:
  /// Where a server's bundle keeps it.
  static std::filesystem::path path_in(const std::filesystem::path& bundle);
  /// None if there is no such file. Throws InputError if it is damaged.
  static std::optional<KeyLedger> read(const std::filesystem::path& path);
  /// Reads it, changes it and saves it, while other loads wait. Throws std::system_error.
  static void update(const std::filesystem::path& path, const std::function<void(KeyLedger&)>& change);

  /// Empty if the file starts a series.
  [[nodiscard]] const KeySet& series_of(const KeySet& file) const;

  /// A file that replaces its predecessors takes over all of its keys.
  void add_roll(const KeySet& file);
  /// Any other file has only the keys that it listed. They join a series if the file has most of that series.
  void add_load(const KeySet& file, const KeySet& listed);
  void remove(const KeySet& keys);

 private:
  [[nodiscard]] std::size_t find_series(const KeySet& file) const;
  void move_to(std::size_t series, const KeySet& keys);

  std::vector<KeySet> series_;
};

}  // namespace kestrel::loader
