// What loaders have noted about each series' files, so that any machine can compare the next file with them.
#pragma once

#include <map>
#include <memory>

#include "base/record/load_step.h"

namespace kestrel::loads {

/// The servers do not read the notes. A copy is cheap, since it shares their texts.
class SeriesNotes {
 public:
  static constexpr std::size_t kMostNotes = 1024;
  static constexpr std::size_t kMostNoteBytes = std::size_t{1} << 20U;
  static constexpr std::size_t kMostBytes = std::size_t{16} << 20U;

  /// An empty text removes the note. One for which there is no room is passed over.
  void apply(const SeriesNote& note);

  [[nodiscard]] std::vector<SeriesNote> all() const;
  [[nodiscard]] std::vector<SeriesNote> of(SeriesId series) const;
  [[nodiscard]] bool is_half_full() const;

 private:
  std::map<std::pair<SeriesId, std::string>, std::shared_ptr<const std::string>> texts_;
  std::size_t bytes_ = 0;
};

void write_notes(Writer& out, const std::vector<SeriesNote>& notes);
/// Throws FormatError.
std::vector<SeriesNote> read_notes(Reader& in);

}  // namespace kestrel::loads
