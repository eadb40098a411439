#include "terminal/inbox/inbox.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <fstream>
#include <random>

#include "base/os/file.h"
#include "base/os/scratch_folder.h"
#include "expected_failure.h"
#include "format/files/carousel.h"

namespace kestrel::inbox {
namespace {

namespace fs = std::filesystem;
using ::testing::ElementsAre;
using ::testing::IsEmpty;

constexpr FeedId kFeed = 7;
constexpr wire::KeySeed kRoot{1};
constexpr std::size_t kPiece = 1000;

class Inboxes : public ::testing::Test {
 protected:
  Inboxes() { restart(); }

  void restart() { inbox_.emplace(settings_); }

  files::SignedFile sign(const std::string& name, std::size_t size,
                         std::optional<files::Release> release = std::nullopt) {
    Bytes content(size);
    std::ranges::generate(content, [&] { return static_cast<std::uint8_t>(random_()); });
    const files::Manifest draft{.name = name,
                                .signed_at = clock_ += std::chrono::seconds(1),
                                .piece_bytes = kPiece,
                                .release = std::move(release)};
    return files::sign_file(draft, std::move(content), kFeed, kRoot);
  }

  files::SignedFile sign_again(const files::SignedFile& file) {
    files::Manifest draft = manifest_of(file);
    draft.signed_at = clock_ += std::chrono::seconds(1);
    return files::sign_file(draft, file.content, kFeed, kRoot);
  }
  [[nodiscard]] files::Manifest manifest_of(const files::SignedFile& file) const {
    return files::open_manifest(file.signed_manifest, settings_.trust).value();
  }
  void hear_offer_of(const files::SignedFile& file) {
    const files::Manifest named = manifest_of(file);
    const files::Release& release = files::own_release();
    inbox_->follow({{clock_, {{release.architecture, release.air_format, named.digest, named.signed_at}}}});
  }

  /// So many bodies of a sender that has just started.
  std::vector<Bytes> bodies_of(const files::SignedFile& file, std::size_t count) {
    files::Carousel carousel(static_cast<std::uint8_t>(random_()));
    carousel.add(file, settings_.trust);
    std::vector<Bytes> bodies(count);
    std::ranges::generate(bodies, [&] { return carousel.next(); });
    return bodies;
  }
  void hear(std::span<const Bytes> bodies, double loss = 0) {
    for (const Bytes& body : bodies) {
      if (!std::bernoulli_distribution(loss)(random_)) inbox_->take(body);
    }
  }
  void hear_all(const files::SignedFile& file) {
    hear(bodies_of(file, file.content.size() * 2 / kPiece + 4));
  }

  /// Signs any name, as only a faulty sender would.
  static Bytes manifest_named(const std::string& name) {
    Bytes fields;
    Writer out(fields);
    out.text(name);
    out.fixed(std::int64_t{1});
    out.varint(1);
    out.raw(wire::Digest{});
    out.varint(kPiece);
    out.raw(wire::PublicKey{});
    out.varint(0);
    Bytes message;
    Writer(message).raw(as_bytes("kestrel file 1"));
    Writer(message).fixed(kFeed);
    Writer(message).raw(fields);
    Bytes manifest;
    Writer(manifest).raw(wire::Signer(kRoot).sign(message));
    Writer(manifest).raw(fields);
    return files::manifest_body(manifest);
  }

  [[nodiscard]] std::vector<std::string> visible() const {
    std::vector<std::string> names;
    std::error_code none;
    for (const auto& entry : fs::directory_iterator(settings_.folder, none)) {
      if (entry.path() != hidden_folder(settings_.folder)) names.push_back(entry.path().filename());
    }
    std::ranges::sort(names);
    return names;
  }
  [[nodiscard]] Bytes content(const std::string& name) const {
    return os::read_file(settings_.folder / name);
  }
  [[nodiscard]] std::uint64_t on_disk() const {
    std::uint64_t bytes = 0;
    for (const auto& entry : fs::recursive_directory_iterator(settings_.folder))
      bytes += entry.is_regular_file() ? entry.file_size() : 0;
    return bytes;
  }
  static void damage(const fs::path& path, std::streamoff place) {
    std::fstream(path, std::ios::in | std::ios::out).seekp(place) << "damage";
  }

  os::ScratchFolder scratch_;
  InboxSettings settings_{scratch_.path() / "files", {kFeed, wire::public_key_of(kRoot)}, 10'000'000, 0};
  std::optional<Inbox> inbox_;
  std::mt19937 random_{80};  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  FeedTime clock_;
};

TEST_F(Inboxes, GetsFilesOfEverySizeFromAnyPlaceInTheCarousel) {
  for (const std::size_t size : {0, 1, 999, 1000, 1001, 64'000, 64'001, 200'000}) {
    const files::SignedFile file = sign(std::to_string(size), size);
    hear_all(file);
    EXPECT_EQ(content(std::to_string(size)), file.content);
  }
}

TEST_F(Inboxes, NeedsLittleMoreThanOneTurnAtFivePercentLossAndARestart) {
  const files::SignedFile file = sign("prices.csv", 2'000'000);
  const std::vector<Bytes> bodies = bodies_of(file, 2500);
  hear(std::span(bodies).first(1000), 0.05);
  EXPECT_THAT(visible(), IsEmpty());
  const std::uint64_t received = inbox_->list().at(0).received_bytes;
  EXPECT_NEAR(static_cast<double>(received), 920'000, 40'000);
  restart();
  EXPECT_EQ(inbox_->list().at(0).received_bytes, received);
  hear(std::span(bodies).subspan(1000), 0.05);
  EXPECT_EQ(content("prices.csv"), file.content);
  EXPECT_LT(on_disk(), 2'001'000U);
}

TEST_F(Inboxes, GoesOnFromPiecesThatAPowerCutHasDamaged) {
  const files::SignedFile file = sign("a", 200'000);
  const std::vector<Bytes> bodies = bodies_of(file, 250);
  hear(std::span(bodies).first(200));
  damage(pieces_path(settings_.folder, files::id_of(file.signed_manifest)), 100'500);
  restart();
  EXPECT_EQ(inbox_->list().at(0).received_bytes, 99'000U);
  hear(std::span(bodies).subspan(100));
  EXPECT_EQ(content("a"), file.content);
}

TEST_F(Inboxes, StoresNoForgedOrRepeatedPiece) {
  const files::SignedFile file = sign("a", 200'000);
  std::vector<Bytes> bodies = bodies_of(file, 250);
  hear(std::span(bodies).first(50));
  const std::uint64_t stored = on_disk();
  hear(std::span(bodies).first(50));
  for (Bytes body : bodies) {
    body[100] ^= 1U;
    inbox_->take(body);
    inbox_->take(ByteView(body).first(random_() % body.size()));
  }
  const Bytes bytes(kPiece);
  inbox_->take(
      files::piece_body({files::id_of(file.signed_manifest), 4, 0, bytes}, wire::Signer(file.piece_seed)));
  EXPECT_EQ(on_disk(), stored);
  hear(std::span(bodies).subspan(50));
  EXPECT_EQ(content("a"), file.content);
}

TEST_F(Inboxes, ShowsNothingThatAThiefOfThePieceKeyHasChanged) {
  const files::SignedFile file = sign("a", kPiece);
  inbox_->take(files::manifest_body(file.signed_manifest));
  const Bytes other(kPiece);
  inbox_->take(
      files::piece_body({files::id_of(file.signed_manifest), 0, 0, other}, wire::Signer(file.piece_seed)));
  EXPECT_THAT(visible(), IsEmpty());
  hear_all(file);
  EXPECT_EQ(content("a"), file.content);
}

TEST_F(Inboxes, IgnoresOtherRootsFeedsAndArchitectures) {
  const files::Manifest draft{.name = "a", .piece_bytes = kPiece};
  inbox_->take(files::manifest_body(files::sign_manifest(draft, kFeed, wire::KeySeed{2})));
  inbox_->take(files::manifest_body(files::sign_manifest(draft, kFeed + 1, kRoot)));
  hear_all(sign("b", 10, files::Release{.architecture = "vax"}));
  EXPECT_THAT(inbox_->list(), IsEmpty());
}

TEST_F(Inboxes, TakesNoNameThatLeavesItsFolder) {
  for (const std::string& name : std::vector<std::string>{"",
                                                          ".",
                                                          "..",
                                                          "../a",
                                                          "/a",
                                                          "a/b",
                                                          "a/../../b",
                                                          ".state",
                                                          "-a",
                                                          "a b",
                                                          {"a\0b", 3},
                                                          std::string(101, 'a')}) {
    inbox_->take(manifest_named(name));
    EXPECT_THAT(inbox_->list(), IsEmpty()) << name;
  }
  inbox_->take(manifest_named("kestrel_1.2.3+b-1.deb"));
  EXPECT_EQ(inbox_->list().size(), 1U);
}

TEST_F(Inboxes, ReplacesAFileOnlyWithAWholeAndLaterOne) {
  const files::SignedFile earlier = sign("a", 100'000);
  const files::SignedFile later = sign("a", 100'000);
  hear_all(earlier);
  hear(bodies_of(later, 50));
  restart();
  EXPECT_EQ(content("a"), earlier.content);
  hear_all(later);
  hear_all(earlier);
  EXPECT_EQ(content("a"), later.content);
  EXPECT_EQ(inbox_->list().size(), 1U);

  fs::remove(settings_.folder / "a");
  restart();
  hear_all(earlier);
  EXPECT_THAT(visible(), IsEmpty());
  hear_all(later);
  EXPECT_EQ(content("a"), later.content);
}

TEST_F(Inboxes, GetsADeletedOrDamagedFileAgain) {
  const files::SignedFile file = sign("a", 5000);
  hear_all(file);
  fs::remove(settings_.folder / "a");
  hear_all(file);
  damage(settings_.folder / "a", 10);
  restart();
  EXPECT_THAT(visible(), IsEmpty());
  hear_all(file);
  EXPECT_EQ(content("a"), file.content);
}

TEST_F(Inboxes, KeepsTheLatestFilesThatFitTheQuota) {
  settings_.quota_bytes = 400'000;
  restart();
  const std::array all{sign("a", 100'000), sign("b", 100'000), sign("c", 100'000), sign("huge", 200'000)};
  for (const files::SignedFile& file : all) hear_all(file);
  for (const files::SignedFile& again : all) {
    hear_all(again);
    EXPECT_THAT(visible(), ElementsAre("b", "c"));
  }
  EXPECT_EQ(inbox_->list().back().state, FileStatus::State::kNoRoom);
  settings_.quota_bytes = 150'000;
  restart();
  EXPECT_THAT(visible(), ElementsAre("c"));
}

TEST_F(Inboxes, KeepsAWaitingReleaseButNoOutdatedFileWhenRoomIsShort) {
  settings_.quota_bytes = 400'000;
  restart();
  hear_all(sign("release", 100'000, files::own_release()));
  hear_all(sign("a", 100'000));
  const files::SignedFile later = sign("a", 100'000);
  hear(bodies_of(later, 10));
  EXPECT_THAT(visible(), ElementsAre("release"));
  hear_all(later);
  EXPECT_EQ(content("a"), later.content);
  hear_all(sign("b", 100'000));
  EXPECT_THAT(visible(), ElementsAre("b", "release"));
  hear_all(sign("next", 100'000, files::own_release()));
  EXPECT_THAT(visible(), ElementsAre("b", "next"));
}

TEST_F(Inboxes, DropsAWithdrawnReleaseForGoodThoughItsSuccessorHasNoRoom) {
  const files::SignedFile withdrawn = sign("a", 1000, files::own_release());
  hear_all(withdrawn);
  hear_all(sign("other-air", 1000, files::Release{.architecture = files::own_release().architecture}));
  hear(bodies_of(sign("b", 6'000'000, files::own_release()), 1));
  restart();
  hear_all(withdrawn);
  EXPECT_THAT(visible(), ElementsAre("other-air"));
}

TEST_F(Inboxes, KeepsTheReleaseUnderALowerQuota) {
  hear_all(sign("release", 100'000, files::own_release()));
  hear_all(sign("a", 100'000));
  for (const std::uint64_t quota : {150'000, 50'000}) {
    settings_.quota_bytes = quota;
    restart();
    EXPECT_THAT(visible(), ElementsAre("release"));
  }
}

TEST_F(Inboxes, KeepsWhatItHasOfAFileThatIsSignedAgainUnchanged) {
  const files::SignedFile first = sign("a", 100'000, files::own_release());
  hear(bodies_of(first, 50));
  const std::uint64_t received = inbox_->list().at(0).received_bytes;
  const files::SignedFile second = sign_again(first);
  hear(bodies_of(second, 1));
  restart();
  EXPECT_EQ(inbox_->list().at(0).received_bytes, received);
  hear_all(second);
  const files::SignedFile third = sign_again(first);
  hear(bodies_of(third, 1));
  restart();
  EXPECT_EQ(content("a"), first.content);
  ASSERT_EQ(inbox_->list().size(), 1U);
  EXPECT_EQ(inbox_->list().at(0).manifest, manifest_of(third));
}

TEST_F(Inboxes, IsCorrectedAfterASigningInTheFuture) {
  for (const std::optional<files::Release>& release :
       {std::optional<files::Release>(), {files::own_release()}}) {
    clock_ += std::chrono::days(30);
    const files::SignedFile wrong = sign(release ? "release" : "plain", 1000, release);
    clock_ -= std::chrono::days(30);
    inbox_->follow(std::nullopt);
    hear_all(wrong);
    const std::string name = manifest_of(wrong).name;
    ASSERT_EQ(content(name), wrong.content);
    const files::SignedFile right = sign(name, 1000, release);
    inbox_->follow({{clock_, {}}});
    hear_all(right);
    hear_all(wrong);
    EXPECT_EQ(content(name), right.content);
  }
}

TEST_F(Inboxes, HoldsOnlyTheReleaseThatTheAirOffers) {
  const files::SignedFile withdrawn = sign("a", 1000, files::own_release());
  const files::SignedFile offered = sign("b", 1000, files::own_release());
  hear_all(withdrawn);
  hear_offer_of(offered);
  EXPECT_THAT(visible(), IsEmpty());
  hear_all(sign("never-offered", 1000, files::own_release()));
  restart();
  hear_all(withdrawn);
  EXPECT_THAT(visible(), IsEmpty());
  hear_offer_of(offered);
  hear_all(offered);
  EXPECT_THAT(visible(), ElementsAre("b"));
}

TEST_F(Inboxes, TakesTheOfferedReleaseUnderAnySigningButAsNoPlainFile) {
  const files::SignedFile first = sign("a", 100'000, files::own_release());
  const files::SignedFile second = sign_again(first);
  files::Manifest plain = manifest_of(sign_again(first));
  plain.release.reset();
  hear_offer_of(first);
  hear(bodies_of(second, 10));
  hear_all(first);
  hear_all(files::sign_file(plain, first.content, kFeed, kRoot));
  EXPECT_EQ(content("a"), first.content);
  EXPECT_EQ(inbox_->list().at(0).manifest, manifest_of(first));
}

TEST_F(Inboxes, ForgetsTheSigningsOfAnotherFeed) {
  const files::SignedFile real =
      files::sign_file({.name = "a", .piece_bytes = kPiece}, {1}, kFeed + 1, kRoot);
  hear_all(sign("a", 1000));
  ++settings_.trust.feed;
  restart();
  hear_all(real);
  EXPECT_EQ(content("a"), real.content);
}

TEST_F(Inboxes, GetsAFileAgainThatIsFoundChanged) {
  const files::SignedFile file = sign("a", 5000);
  hear_all(file);
  inbox_->check_again("a");
  EXPECT_THAT(visible(), ElementsAre("a"));
  damage(settings_.folder / "a", 10);
  inbox_->check_again("a");
  hear_all(file);
  EXPECT_EQ(content("a"), file.content);
}

TEST_F(Inboxes, LetsAnAbandonedFileKeepNoOtherOut) {
  settings_.quota_bytes = 400'000;
  restart();
  const files::SignedFile on_air = sign("a", 100'000);
  const files::SignedFile release = sign("release", 10'000, files::own_release());
  hear(bodies_of(sign("abandoned", 180'000), 1));
  for (int turn = 0; turn < 3; ++turn) hear_all(on_air);
  EXPECT_EQ(inbox_->list().at(0).state, FileStatus::State::kNoRoom);
  expect_failure("is kept out", [&] { EXPECT_THAT(visible(), ElementsAre("a")) << "is kept out"; });
  hear_all(release);
  EXPECT_THAT(visible(), ElementsAre("release"));
}

TEST_F(Inboxes, LeavesTheDiskRoomForTheFloor) {
  settings_.spare_bytes = fs::space(scratch_.path()).capacity;
  restart();
  hear_all(sign("a", 1000));
  EXPECT_EQ(inbox_->list().at(0).state, FileStatus::State::kNoRoom);
}

}  // namespace
}  // namespace kestrel::inbox
