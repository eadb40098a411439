// Turns the packets of files into whole files in a folder, within a quota. It owns no thread or clock.
#pragma once

#include <map>

#include "format/files/offered_releases.h"
#include "terminal/inbox/latest_signings.h"
#include "terminal/inbox/piece_log.h"
#include "terminal/inbox/stored_files.h"

namespace kestrel::inbox {

struct InboxSettings {
  std::filesystem::path folder;
  files::Trust trust;
  std::uint64_t quota_bytes = 0;
  /// No file begins that would leave the disk less. On a full one the floor, and so every answer, would wait.
  std::uint64_t spare_bytes = 128'000'000;
};

/// What a live terminal knows from the air itself.
struct PresentAir {
  FeedTime now;
  files::OfferedReleases offered;
};

struct FileStatus {
  enum class State : std::uint8_t { kReceiving, kWhole, kNoRoom };

  files::Manifest manifest;
  State state = State::kWhole;
  std::uint64_t received_bytes = 0;
  std::uint64_t room_bytes = 0;  ///< What it takes of the quota, or would take.
};

/// Any failure of the disk throws std::system_error. Make a new Inbox then, which goes on from what is there.
class Inbox {
 public:
  /// Checks what the folder holds, and deletes whatever is damaged or over the quota.
  explicit Inbox(InboxSettings settings);

  /// While it is known, it overrules the times of signing: the release that it offers is the one to have, and
  /// a signing from after its time counts for nothing.
  void follow(std::optional<PresentAir> air);
  /// Deletes that whole file if it has been changed, so that it is received again.
  void check_again(const std::string& name);
  /// Takes the body of any packet of the files' flow.
  void take(ByteView body);
  /// In order of names. A name is there twice while a later signing of it is on its way.
  [[nodiscard]] std::vector<FileStatus> list() const;

 private:
  struct Entry {
    files::Manifest manifest;
    std::optional<PieceLog> unfinished;
  };

  void load(const StoredManifest& stored);
  void remove_strays() const;
  void take_manifest(ByteView signed_manifest);
  [[nodiscard]] files::Standing standing_of(const files::Manifest& manifest) const;
  /// Its time of signing, or the earliest of all if that is still to come.
  [[nodiscard]] FeedTime rank_of(const files::Manifest& manifest) const;
  /// Whether no other signing outranks it. It notes that, and removes the releases that it withdraws.
  bool admit(const files::Manifest& heard);
  /// Keeps what there is of the same name and content, under the later signing. Says whether there was any.
  bool carry_over(const StoredManifest& later);
  bool make_room(const files::Manifest& heard);
  void remove_if(const std::function<bool(const Entry&)>& goes);
  void take_piece(const files::PieceClaim& claim);
  /// The quota, or less if the disk is short of room.
  [[nodiscard]] std::uint64_t usable_bytes() const;
  /// Brings all within `limit`, if removing some that `may_go` can. Of those it keeps the latest that fit.
  bool shrink_to(std::uint64_t limit, const std::function<bool(const Entry&)>& may_go);
  void finish_if_full(files::FileId id);
  void remove(files::FileId id);
  /// The same, but it leaves the whole file.
  void forget(files::FileId id);
  [[nodiscard]] std::vector<files::FileId> others_named_like(files::FileId id) const;

  InboxSettings settings_;
  LatestSignings signings_;
  std::optional<PresentAir> air_;
  std::map<files::FileId, Entry> entries_;
  std::map<std::string, files::Manifest> without_room_;  ///< By name.
};

}  // namespace kestrel::inbox
