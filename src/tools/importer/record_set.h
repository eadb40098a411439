// A file's records, packed in memory.
#pragma once

#include <memory>

#include "base/record/value.h"
#include "tools/importer/import_options.h"

namespace kestrel::importer {

class RecordSet {
 public:
  [[nodiscard]] std::size_t size() const { return entries_.size(); }
  [[nodiscard]] std::string_view key(std::size_t index) const { return entries_[index].key(); }
  [[nodiscard]] std::uint64_t line(std::size_t index) const { return entries_[index].line; }
  /// One value for each field of the schema.
  [[nodiscard]] Row row(std::size_t index) const;

  void add(const Row& row, std::uint64_t line);
  void append(const RecordSet& later);
  /// By key, and then by line.
  void sort();
  /// Leaves one record of each key in a sorted set.
  void drop_repeats(RepeatedKeys kept);
  /// Removes the records of these lines, which are in order, and returns their keys.
  std::vector<std::string> take_lines(std::span<const std::uint64_t> lines);

 private:
  struct Entry {
    const std::uint8_t* start;  ///< The key's characters, then the other values.
    std::uint64_t line;
    std::uint32_t key_size;
    std::uint32_t size;

    [[nodiscard]] std::string_view key() const { return as_text({start, key_size}); }
  };

  std::vector<std::shared_ptr<Bytes>>
      blocks_;  ///< None outgrows its capacity, so entries can point into them.
  std::vector<Entry> entries_;
  Bytes packed_;
};

}  // namespace kestrel::importer
