#include "server/loads/series_notes.h"

namespace kestrel::loads {

void SeriesNotes::apply(const SeriesNote& note) {
  const std::pair name(note.series, note.prefix);
  const auto old = texts_.find(name);
  const bool is_new = old == texts_.end();
  const std::size_t bytes = bytes_ - (is_new ? 0 : old->second->size()) + note.text.size();
  if (bytes > kMostBytes || (is_new && texts_.size() == kMostNotes)) return;
  bytes_ = bytes;
  if (note.text.empty()) {
    texts_.erase(name);
  } else {
    texts_[name] = std::make_shared<const std::string>(note.text);
  }
}

std::vector<SeriesNote> SeriesNotes::all() const {
  std::vector<SeriesNote> notes;
  notes.reserve(texts_.size());
  for (const auto& [name, text] : texts_) notes.push_back({name.first, name.second, *text});
  return notes;
}

std::vector<SeriesNote> SeriesNotes::of(SeriesId series) const {
  std::vector<SeriesNote> notes;
  for (auto at = texts_.lower_bound({series, ""}); at != texts_.end() && at->first.first == series; ++at)
    notes.push_back({series, at->first.second, *at->second});
  return notes;
}

bool SeriesNotes::is_half_full() const { return 2 * texts_.size() >= kMostNotes || 2 * bytes_ >= kMostBytes; }

void write_notes(Writer& out, const std::vector<SeriesNote>& notes) {
  out.varint(notes.size());
  for (const SeriesNote& note : notes) {
    out.varint(note.series);
    out.text(note.prefix);
    out.text(note.text);
  }
}

std::vector<SeriesNote> read_notes(Reader& in) {
  std::vector<SeriesNote> notes;
  for (auto left = in.bounded(in.remaining()); left > 0; --left)
    notes.push_back({in.varint(), std::string(in.text()), std::string(in.text())});
  return notes;
}

}  // namespace kestrel::loads
