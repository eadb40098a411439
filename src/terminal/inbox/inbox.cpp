#include "terminal/inbox/inbox.h"

#include <algorithm>
#include <set>

#include "base/os/file.h"

namespace kestrel::inbox {
namespace {

namespace fs = std::filesystem;

/// For its manifest, and the disk's rounding. So the number of files has a bound too.
constexpr std::uint64_t kRoomOfAnyFile = 16'384;

/// An unfinished file is in the end on the disk twice: as its pieces, and whole.
std::uint64_t room_for(const files::Manifest& manifest, bool is_whole) {
  return kRoomOfAnyFile + manifest.size + (is_whole ? 0 : PieceLog::full_bytes(files::Cut(manifest)));
}

}  // namespace

Inbox::Inbox(InboxSettings settings)
    : settings_(std::move(settings)), signings_(hidden_folder(settings_.folder) / "signings") {
  std::vector<StoredManifest> stored = stored_manifests(settings_.folder, settings_.trust);
  std::ranges::sort(stored, {}, [](const StoredManifest& each) { return each.manifest.signed_at; });
  for (const StoredManifest& each : stored) load(each);
  remove_strays();
  shrink_to(settings_.quota_bytes, [](const Entry&) { return true; });
  for (const StoredManifest& each : stored) {
    if (entries_.contains(each.id)) finish_if_full(each.id);
  }
}

void Inbox::load(const StoredManifest& stored) {
  const fs::path pieces = pieces_path(settings_.folder, stored.id);
  if (exists(pieces)) {
    entries_[stored.id] = {stored.manifest, PieceLog(pieces, files::Cut(stored.manifest))};
  } else if (read_checked(settings_.folder / stored.manifest.name, stored.manifest)) {
    entries_[stored.id] = {stored.manifest};
  }
}

void Inbox::remove_strays() const {
  if (!exists(hidden_folder(settings_.folder))) return;
  std::set<fs::path> known{hidden_folder(settings_.folder), signings_.path()};
  for (const auto& [id, entry] : entries_) {
    known.insert(manifest_path(settings_.folder, id));
    known.insert(entry.unfinished ? pieces_path(settings_.folder, id)
                                  : settings_.folder / entry.manifest.name);
  }
  for (const fs::path& folder : {settings_.folder, hidden_folder(settings_.folder)}) {
    for (const fs::path& path : std::vector<fs::path>(fs::directory_iterator(folder), {})) {
      if (!known.contains(path)) remove_all(path);
    }
  }
}

void Inbox::take(ByteView body) {
  const auto claim = files::read_body(body);
  if (const auto* manifest = std::get_if<files::ManifestClaim>(&claim))
    take_manifest(manifest->signed_manifest);
  if (const auto* piece = std::get_if<files::PieceClaim>(&claim)) take_piece(*piece);
}

void Inbox::take_manifest(ByteView signed_manifest) {
  const files::FileId id = files::id_of(signed_manifest);
  if (const auto known = entries_.find(id); known != entries_.end()) {
    if (known->second.unfinished || exists(settings_.folder / known->second.manifest.name)) return;
    forget(id);
  }
  const std::optional<files::Manifest> manifest = files::open_manifest(signed_manifest, settings_.trust);
  if (!manifest) return;
  if (manifest->release && manifest->release->architecture != files::own_release().architecture) return;
  os::make_folder(hidden_folder(settings_.folder));
  if (manifest->release && !supersede_releases(*manifest)) return;
  if (!signings_.admit(manifest->name, manifest->signed_at)) return;
  std::optional<files::FileId> overtaken;
  for (const auto& [other_id, other] : entries_) {
    if (other.manifest.name != manifest->name) continue;
    if (other.manifest.signed_at >= manifest->signed_at) return;
    if (other.unfinished) overtaken = other_id;
  }
  if (overtaken) remove(*overtaken);
  without_room_[manifest->name] = *manifest;
  const std::uint64_t usable = usable_bytes();
  const std::uint64_t needed = room_for(*manifest, false);
  // A release may wait long for its hour.
  const auto may_go = [&](const Entry& entry) {
    const files::Manifest& own = entry.manifest;
    return own.signed_at < manifest->signed_at && own.name != manifest->name && !own.release;
  };
  if (needed > usable || !shrink_to(usable - needed, may_go)) return;
  without_room_.erase(manifest->name);
  entries_[id] = {*manifest, PieceLog(pieces_path(settings_.folder, id), files::Cut(*manifest))};
  os::write_file(manifest_path(settings_.folder, id), signed_manifest);
}

void Inbox::take_piece(const files::PieceClaim& claim) {
  const auto found = entries_.find(claim.piece.file);
  if (found == entries_.end()) return;
  auto& [manifest, unfinished] = found->second;
  if (!unfinished || !unfinished->wants(claim.piece) || !claim.is_signed_by(manifest.piece_key)) return;
  unfinished->add(claim.piece);
  finish_if_full(claim.piece.file);
}

std::uint64_t Inbox::usable_bytes() const {
  std::uint64_t bytes = fs::space(settings_.folder).available;
  for (const auto& [id, entry] : entries_)
    bytes += entry.unfinished ? entry.unfinished->count() * entry.manifest.piece_bytes : entry.manifest.size;
  return std::min(settings_.quota_bytes, bytes - std::min(bytes, settings_.spare_bytes));
}

bool Inbox::supersede_releases(const files::Manifest& heard) {
  const std::uint8_t format = heard.release.value().air_format;
  const auto is_withdrawn = [&](const files::Manifest& each) {
    return each.release && each.release->air_format == format && each.signed_at < heard.signed_at;
  };
  std::erase_if(without_room_, [&](const auto& each) { return is_withdrawn(each.second); });
  for (auto entry = entries_.begin(); entry != entries_.end();) {
    const auto& [id, each] = *entry++;
    if (is_withdrawn(each.manifest)) remove(id);
  }
  return signings_.admit("release for air " + std::to_string(format), heard.signed_at);
}

bool Inbox::shrink_to(std::uint64_t limit, const std::function<bool(const Entry&)>& may_go) {
  std::uint64_t bytes = 0;
  std::multimap<FeedTime, files::FileId, std::greater<>> spare;
  for (const auto& [id, entry] : entries_) {
    if (may_go(entry)) {
      spare.emplace(entry.manifest.signed_at, id);
    } else {
      bytes += room_for(entry.manifest, !entry.unfinished);
    }
  }
  if (bytes > limit) return false;
  for (const auto& [time, id] : spare) {
    const std::uint64_t more = room_for(entries_.at(id).manifest, !entries_.at(id).unfinished);
    if (bytes + more > limit) {
      remove(id);
    } else {
      bytes += more;
    }
  }
  return true;
}

// After a crash at any step the pieces are still there, so the next start does it all again.
void Inbox::finish_if_full(files::FileId id) {
  auto& [manifest, unfinished] = entries_.at(id);
  if (!unfinished || !unfinished->is_full()) return;
  const fs::path solved = hidden_folder(settings_.folder) / "solved";
  unfinished->solve(solved, manifest.size);
  if (!read_checked(solved, manifest)) {
    fs::remove(solved);
    return remove(id);
  }
  rename(solved, settings_.folder / manifest.name);
  os::sync_folder(settings_.folder);
  for (const files::FileId replaced : others_named_like(id)) forget(replaced);
  fs::remove(pieces_path(settings_.folder, id));
  unfinished.reset();
}

std::vector<files::FileId> Inbox::others_named_like(files::FileId id) const {
  std::vector<files::FileId> others;
  for (const auto& [other_id, other] : entries_) {
    if (other_id != id && other.manifest.name == entries_.at(id).manifest.name) others.push_back(other_id);
  }
  return others;
}

void Inbox::remove(files::FileId id) {
  if (const Entry& entry = entries_.at(id); !entry.unfinished)
    fs::remove(settings_.folder / entry.manifest.name);
  forget(id);
}

void Inbox::forget(files::FileId id) {
  fs::remove(manifest_path(settings_.folder, id));
  fs::remove(pieces_path(settings_.folder, id));
  entries_.erase(id);
}

std::vector<FileStatus> Inbox::list() const {
  using enum FileStatus::State;
  std::vector<FileStatus> all;
  for (const auto& [id, entry] : entries_) {
    const auto& [manifest, unfinished] = entry;
    const std::uint64_t received =
        unfinished ? manifest.size * unfinished->count() / files::Cut(manifest).all_needed() : manifest.size;
    all.push_back({manifest, unfinished ? kReceiving : kWhole, received, room_for(manifest, !unfinished)});
  }
  for (const auto& [name, manifest] : without_room_)
    all.push_back({manifest, kNoRoom, 0, room_for(manifest, false)});
  std::ranges::sort(
      all, {}, [](const FileStatus& each) { return std::tie(each.manifest.name, each.manifest.signed_at); });
  return all;
}

}  // namespace kestrel::inbox
