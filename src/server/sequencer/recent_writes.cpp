#include "server/sequencer/recent_writes.h"

#include <algorithm>

namespace kestrel::sequencer {
namespace {

constexpr std::size_t kMostNotesOfKey = 8;

}  // namespace

bool RecentWrites::Write::may_follow(const Waiting& batch, const Moment& since) const {
  if (latest == Instant::min() || connection == batch.submission.connection()) return false;
  if (connection.first == batch.submission.origin) return received > since.at_origin;
  return !since.earliest || latest > *since.earliest;
}

void RecentWrites::Latest::add(const Write& write) {
  Write& replaced = writes[write.connection == writes[0].connection ? 0 : 1];
  if (write.latest >= replaced.latest) replaced = write;
  if (writes[1].latest > writes[0].latest) std::swap(writes[0], writes[1]);
}

void RecentWrites::note(const Waiting& batch) {
  const Batch& written = *batch.submission.batch;
  const Write write{batch.submission.connection(), written.received, batch.latest};
  if (generations_[0].notes >= kNotes) forget_older();
  for (const Command& command : written.commands) {
    if (command.kind == Command::Kind::kRead) continue;
    note_for(hash_of(written.publisher, command.key), fields_written(command)).latest.add(write);
  }
  generations_[0].by_publisher[written.publisher].add(write);
}

RecentWrites::Note& RecentWrites::note_for(std::uint64_t key, FieldMask fields) {
  Notes& notes = generations_[0].by_key[key];
  if (auto* found = std::ranges::find(notes, fields, &Note::fields); found != notes.end()) return *found;
  if (notes.size() < kMostNotesOfKey) {
    ++generations_[0].notes;
    return notes.emplace_back(Note{fields});
  }
  std::ranges::sort(notes, {}, [](const Note& note) { return note.latest.writes[0].latest; });
  notes[1].fields |= notes[0].fields;
  for (const Write& write : notes[0].latest.writes) notes[1].latest.add(write);
  return notes[0] = {fields};
}

void RecentWrites::forget_older() {
  for (const auto& [publisher, latest] : generations_[1].by_publisher) {
    for (const Write& write : latest.writes) forgotten_[publisher].add(write);
  }
  generations_[1] = std::exchange(generations_[0], {});
  generations_[0].by_key.reserve(kNotes);
}

bool RecentWrites::written_after(const Waiting& batch, const Moment& since) const {
  const Batch& written = *batch.submission.batch;
  return std::ranges::any_of(generations_, [&](const Generation& generation) {
    return std::ranges::any_of(written.commands, [&](const Command& command) {
      if (command.kind == Command::Kind::kRead) return false;
      const auto notes = generation.by_key.find(hash_of(written.publisher, command.key));
      return notes != generation.by_key.end() && std::ranges::any_of(notes->second, [&](const Note& note) {
               return note.latest.may_follow(batch, since) && (note.fields & fields_written(command)) != 0;
             });
    });
  });
}

bool RecentWrites::forgotten_after(const Waiting& batch, const Moment& since) const {
  const auto latest = forgotten_.find(batch.submission.batch->publisher);
  return latest != forgotten_.end() && latest->second.may_follow(batch, since);
}

}  // namespace kestrel::sequencer
