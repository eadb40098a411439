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

/// No file has such a name.
std::string name_of_releases(std::uint8_t air_format) {
  return "release for air " + std::to_string(air_format);
}

}  // namespace

Inbox::Inbox(InboxSettings settings)
    : settings_(std::move(settings)), signings_(hidden_folder(settings_.folder), settings_.trust.feed) {
  std::vector<StoredManifest> stored = stored_manifests(settings_.folder, settings_.trust);
  std::ranges::sort(stored, {}, [](const StoredManifest& each) { return each.manifest.signed_at; });
  for (const StoredManifest& each : stored) load(each);
  remove_strays();
  const auto is_plain = [](const Entry& entry) { return !entry.manifest.release; };
  if (!shrink_to(settings_.quota_bytes, is_plain)) remove_if(is_plain);
  for (const StoredManifest& each : stored) {
    if (entries_.contains(each.id)) finish_if_full(each.id);
  }
}

void Inbox::load(const StoredManifest& stored) {
  const fs::path pieces = pieces_path(settings_.folder, stored.id);
  if (exists(pieces)) {
    entries_[stored.id] = {stored.manifest, PieceLog(pieces, files::Cut(stored.manifest))};
  } else if (read_checked(settings_.folder / stored.manifest.name, stored.manifest)) {
    // A crash may have left it an earlier signing too.
    std::erase_if(entries_, [&](const auto& each) {
      return each.second.manifest.name == stored.manifest.name && !each.second.unfinished;
    });
    entries_[stored.id] = {stored.manifest};
  }
}

void Inbox::remove_strays() const {
  if (!exists(hidden_folder(settings_.folder))) return;
  std::set<fs::path> known{hidden_folder(settings_.folder)};
  for (const fs::path& path : signings_.paths()) known.insert(path);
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

void Inbox::follow(std::optional<PresentAir> air) {
  air_ = std::move(air);
  if (!air_) return;
  signings_.forget_after(air_->now);
  // These keep a withdrawn release out while the air is not known.
  for (const files::OfferedRelease& each : air_->offered) {
    if (each.architecture == files::own_release().architecture && each.signed_at <= air_->now)
      signings_.set(name_of_releases(each.air_format), each.signed_at);
  }
  const auto is_withdrawn = [&](const files::Manifest& each) {
    return standing_of(each) == files::Standing::kWithdrawn;
  };
  std::erase_if(without_room_, [&](const auto& each) { return is_withdrawn(each.second); });
  remove_if([&](const Entry& entry) { return is_withdrawn(entry.manifest); });
}

void Inbox::check_again(const std::string& name) {
  remove_if([&](const Entry& entry) {
    return entry.manifest.name == name && !entry.unfinished &&
           !read_checked(settings_.folder / name, entry.manifest);
  });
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
  if (!admit(*manifest) || carry_over({id, *manifest, Bytes(signed_manifest.begin(), signed_manifest.end())}))
    return;
  remove_if([&](const Entry& other) { return other.manifest.name == manifest->name && other.unfinished; });
  without_room_[manifest->name] = *manifest;
  if (!make_room(*manifest)) return;
  without_room_.erase(manifest->name);
  entries_[id] = {*manifest, PieceLog(pieces_path(settings_.folder, id), files::Cut(*manifest))};
  os::write_file(manifest_path(settings_.folder, id), signed_manifest);
}

files::Standing Inbox::standing_of(const files::Manifest& manifest) const {
  return air_ ? files::standing_of(manifest, air_->offered) : files::Standing::kUnknown;
}

FeedTime Inbox::rank_of(const files::Manifest& manifest) const {
  return air_ && manifest.signed_at > air_->now ? FeedTime::min() : manifest.signed_at;
}

bool Inbox::admit(const files::Manifest& heard) {
  const files::Standing standing = standing_of(heard);
  if (standing == files::Standing::kWithdrawn) return false;
  const auto outranks = [&](const auto& each) {
    const auto& [own, unfinished] = each.second;
    if (own.name != heard.name) return false;
    const bool is_offered = standing_of(own) == files::Standing::kOffered;
    if (standing != files::Standing::kOffered)
      return rank_of(own) >= rank_of(heard) || (is_offered && own.digest == heard.digest);
    // The offered release's pieces are taken under whichever signing airs.
    return is_offered && !unfinished && rank_of(own) >= rank_of(heard);
  };
  if (std::ranges::any_of(entries_, outranks)) return false;
  if (standing == files::Standing::kUnknown) {
    if (rank_of(heard) != heard.signed_at) return false;
    if (heard.release && !signings_.admit(name_of_releases(heard.release->air_format), heard.signed_at))
      return false;
    if (!signings_.admit(heard.name, heard.signed_at)) return false;
  }
  // That is so whether or not it finds room itself.
  const auto is_replaced = [&](const files::Manifest& each) {
    return heard.release && each.release && each.release->air_format == heard.release->air_format &&
           rank_of(each) < rank_of(heard) && (each.name != heard.name || each.digest != heard.digest);
  };
  std::erase_if(without_room_, [&](const auto& each) { return is_replaced(each.second); });
  remove_if([&](const Entry& entry) { return is_replaced(entry.manifest); });
  return true;
}

// After a crash at any step, one of the two manifests has the file or its pieces.
bool Inbox::carry_over(const StoredManifest& later) {
  const auto same = std::ranges::find_if(entries_, [&](const auto& each) {
    const auto& [own, unfinished] = each.second;
    return own.name == later.manifest.name && own.digest == later.manifest.digest &&
           (unfinished ? own.piece_bytes == later.manifest.piece_bytes : exists(settings_.folder / own.name));
  });
  if (same == entries_.end()) return false;
  const bool is_whole = !same->second.unfinished;
  const fs::path pieces = pieces_path(settings_.folder, later.id);
  os::write_file(manifest_path(settings_.folder, later.id), later.signed_manifest);
  if (!is_whole) rename(pieces_path(settings_.folder, same->first), pieces);
  forget(same->first);
  without_room_.erase(later.manifest.name);
  entries_[later.id] = {later.manifest};
  if (!is_whole) {
    entries_[later.id].unfinished.emplace(pieces, files::Cut(later.manifest));
    return true;
  }
  for (const files::FileId overtaken : others_named_like(later.id)) forget(overtaken);
  return true;
}

bool Inbox::make_room(const files::Manifest& heard) {
  // A release may wait long for its hour.
  const auto may_go = [&](const Entry& entry) {
    const files::Manifest& own = entry.manifest;
    return (heard.release || rank_of(own) < rank_of(heard)) && own.name != heard.name && !own.release;
  };
  const auto fits = [&] {
    const std::uint64_t usable = usable_bytes();
    return room_for(heard, false) <= usable && shrink_to(usable - room_for(heard, false), may_go);
  };
  if (fits()) return true;
  // The name's old file would otherwise stand for the new one for good.
  remove_if([&](const Entry& entry) { return entry.manifest.name == heard.name; });
  return fits();
}

void Inbox::remove_if(const std::function<bool(const Entry&)>& goes) {
  for (auto entry = entries_.begin(); entry != entries_.end();) {
    const auto& [id, each] = *entry++;
    if (goes(each)) remove(id);
  }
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

bool Inbox::shrink_to(std::uint64_t limit, const std::function<bool(const Entry&)>& may_go) {
  std::uint64_t bytes = 0;
  std::multimap<FeedTime, files::FileId, std::greater<>> spare;
  for (const auto& [id, entry] : entries_) {
    if (may_go(entry)) {
      spare.emplace(rank_of(entry.manifest), id);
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
