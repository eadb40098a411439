// What a feed remembers of a source's files, by which a roll judges whether the next one is whole.
#pragma once

#include "tools/importer/outline_doubts.h"
#include "tools/importer/read_records.h"

namespace kestrel::loader {

/// The default is that of a source of which nothing is known.
struct FileMemory {
  importer::Outline outline;
  /// Hashes of keys in the latest file, at growing distances from its end.
  std::vector<std::uint64_t> last_keys;
  /// So many rolls have dropped keys since one last dropped the end of the file before it.
  std::uint64_t scattered_rolls = 0;

  /// For a source that starts with this file.
  static FileMemory of(const importer::ImportedFile& file);

  /// Empty if it is too long for a note.
  [[nodiscard]] std::string to_note() const;
  /// Nothing, if the note is not one of these.
  static std::optional<FileMemory> from_note(std::string_view text);
};

/// A file beside the memory of its source.
class FileComparison {
 public:
  /// `dropped` are the source's keys that the file lacks. All must outlive it.
  FileComparison(const importer::ImportedFile& file, const std::vector<bool>& is_new,
                 const std::vector<std::string>& dropped, const FileMemory& usual);

  /// Why the file may not be whole.
  [[nodiscard]] std::optional<std::string> doubt() const;
  /// Why its values may mean something else.
  [[nodiscard]] std::optional<std::string> rewording() const;
  /// The memory once the file has been rolled. A line that is in doubt becomes a usual one only if the
  /// operator says that the file `sets_outline`.
  [[nodiscard]] FileMemory next_memory(bool sets_outline) const;

 private:
  [[nodiscard]] std::optional<std::string> doubt_of_end() const;
  /// The dropped keys beyond the file's last, in order, if its rows are sorted.
  [[nodiscard]] std::optional<std::vector<std::string_view>> dropped_beyond_end() const;

  const importer::ImportedFile& file_;
  const std::vector<bool>& is_new_;
  const std::vector<std::string>& dropped_;
  const FileMemory& usual_;
  FileMemory today_ = FileMemory::of(file_);
  importer::Turnover turnover_;
};

}  // namespace kestrel::loader
