#include "tools/upgrades/installer.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <sys/stat.h>

#include <set>

#include "base/os/file.h"
#include "base/os/scratch_folder.h"
#include "format/files/carousel.h"
#include "terminal/valuation/saved_portfolio.h"
#include "tools/upgrades/run_program.h"
#include "tools/upgrades/state_copy.h"

namespace kestrel::upgrades {
namespace {

namespace fs = std::filesystem;
using ::testing::ElementsAre;
using ::testing::IsEmpty;
using enum Outcome::Kind;

/// Starts whatever the launcher would, and lets the test say which releases read the feed.
struct PretendService final : Service {
  PretendService(ReleaseFolder folder, fs::path state_folder)
      : releases(std::move(folder)), state(std::move(state_folder)) {}

  void restart() override {
    starts.push_back(releases.on_trial().value_or(releases.current()).text());
    if (can_mend && !releases.on_trial()) mend_state({state}, releases.state_copy());
  }
  bool answers() override { return is_there; }
  bool hears_other_air() override { return false; }
  std::optional<files::OfferedReleases> offered() override { return files::parse_offered(air.releases); }
  User user() override { return {geteuid()}; }
  Reading await_reading(files::ReleaseNumber number, Demand demand) override {
    EXPECT_EQ(number.text(), starts.empty() ? files::own_release().number.text() : starts.back());
    if (demand == Demand::kProbation && during_trial) during_trial();
    return failing.contains(number.text()) ? Reading::kFails : Reading::kReads;
  }

  ReleaseFolder releases;
  fs::path state;
  bool can_mend = true;
  Schema air = schema_from_json(
      R"({"key": "k", "fields": [{"name": "k", "type": "text"}, {"name": "v", "type": "int"}]})");
  std::vector<std::string> starts;
  std::set<std::string> failing;
  bool is_there = true;
  std::function<void()> during_trial;
};

class Installers : public ::testing::Test {
 protected:
  struct Signing {
    FeedId feed = 7;
    wire::KeySeed root{1};
    std::string architecture = files::own_release().architecture;
    std::uint8_t air_format = files::own_release().air_format;
    bool is_release = true;
    bool is_offered = true;
  };

  /// Puts a package in the daemon's folder, and gives its path. Its program is a text, with the set-uid bit.
  fs::path arrive(const std::string& version, const Signing& signing) {
    return sign(build(version), version, signing);
  }
  fs::path arrive(const std::string& version) { return arrive(version, {}); }

  fs::path build(const std::string& version) {
    const fs::path tree = scratch_.path() / "tree";
    os::make_folder(tree / "DEBIAN");
    os::make_folder(tree / "usr/bin");
    os::write_file(tree / "DEBIAN/control",
                   as_bytes(fmt::format("Package: kestrel\nVersion: {}\nArchitecture: all\nMaintainer: A\n"
                                        "Description: build {}\n",
                                        version, ++builds_)));
    os::write_file(tree / "usr/bin/kestrel", as_bytes("program " + version), 04777);
    os::make_folder(inbox::hidden_folder(files_));
    fs::path package = files_ / (version + ".deb");
    output_of({"dpkg-deb", "-Znone", "--build", tree, package});
    return package;
  }

  fs::path sign(const fs::path& package, const std::string& version, const Signing& signing) {
    files::Manifest draft{
        .name = package.filename(), .signed_at = clock_ += std::chrono::seconds(1), .piece_bytes = 1000};
    if (signing.is_release)
      draft.release = {files::ReleaseNumber::parse(version), signing.architecture, signing.air_format};
    const Bytes manifest =
        files::sign_file(draft, os::read_file(package), signing.feed, signing.root).signed_manifest;
    os::write_file(last_manifest_ = inbox::manifest_path(files_, files::id_of(manifest)), manifest);
    draft.digest = wire::digest_of({os::read_file(package)});
    if (signing.is_release && signing.is_offered) service_.air = files::offering(service_.air, draft, clock_);
    return package;
  }

  Installer installer() { return {releases_, state_, trust_, service_}; }
  Outcome::Kind upgrade() { return installer().upgrade().kind; }
  [[nodiscard]] std::string current() const { return releases_.current().text(); }
  [[nodiscard]] std::vector<std::string> installed() const {
    std::vector<std::string> names;
    for (const files::Release& each : releases_.installed(trust_)) names.push_back(each.number.text());
    return names;
  }

  const std::string own_ = files::own_release().number.text();
  const files::Trust trust_{7, wire::public_key_of({1})};
  os::ScratchFolder scratch_;
  fs::path state_ = scratch_.path() / "state";
  fs::path files_ = inbox::files_folder(state_);
  int builds_ = 0;
  fs::path last_manifest_;
  ReleaseFolder releases_{scratch_.path() / "releases"};
  PretendService service_{releases_, state_};
  FeedTime clock_{std::chrono::days(20'000)};
};

TEST_F(Installers, InstallsEachLaterReleaseOnceAndKeepsOneToGoBackTo) {
  for (const char* version : {"90.8.0", "90.9.0", "90.10.0"}) {
    arrive(version);
    EXPECT_EQ(upgrade(), kInstalled);
    EXPECT_EQ(upgrade(), kNothingToDo);
  }
  EXPECT_THAT(service_.starts, ElementsAre("90.8.0", "90.9.0", "90.10.0"));
  EXPECT_THAT(installed(), ElementsAre("90.10.0", "90.9.0", own_));
  const fs::path program = releases_.path() / "current/kestrel";
  EXPECT_EQ(as_text(os::read_file(program)), "program 90.10.0");
  EXPECT_EQ(status(program).permissions(), fs::perms{0755});

  installer().go_back();
  EXPECT_EQ(upgrade(), kNothingToDo);
  EXPECT_EQ(service_.starts.back(), "90.9.0");
}

TEST_F(Installers, InstallsNothingForgedForeignOlderOrPartial) {
  const std::vector<std::function<void()>> arrivals{
      [&] { arrive("90.0.0", {.root = {2}}); },
      [&] { arrive("90.0.0", {.feed = 8}); },
      [&] { arrive("90.0.0", {.architecture = "vax"}); },
      [&] { arrive("90.0.0", {.air_format = 99}); },
      [&] { arrive("90.0.0", {.is_release = false}); },
      [&] { arrive("0.6.0"); },
      [&] { arrive(own_); },
      [&] { resize_file(arrive("90.0.0"), 5000); },
      [&] { resize_file(arrive("90.0.0"), 500'000); },
      [&] { rename(arrive("90.0.1", {.is_release = false}), files_ / "other"); },
      [&] { rename(files_ / "other", arrive("90.0.0")); },
      [&] {
        const fs::path package = arrive("90.0.0");
        remove(package);
        mkfifo(package.c_str(), 0600);
      }};
  for (const auto& arrival : arrivals) {
    arrival();
    EXPECT_EQ(upgrade(), kNothingToDo);
    EXPECT_THAT(installed(), ElementsAre(own_));
  }
  EXPECT_THAT(service_.starts, IsEmpty());
}

TEST_F(Installers, NeverInstallsAReleaseThatALaterSigningHasWithdrawn) {
  arrive("90.0.0");
  remove(arrive("90.0.1"));
  EXPECT_EQ(upgrade(), kNothingToDo);
  remove(last_manifest_);
  EXPECT_EQ(upgrade(), kNothingToDo);
  EXPECT_THAT(service_.starts, IsEmpty());
}

TEST_F(Installers, InstallsOnlyWhatThePresentAirOffers) {
  arrive("90.0.0", {.is_offered = false});
  EXPECT_EQ(upgrade(), kNothingToDo);
  clock_ -= std::chrono::days(30);
  arrive("90.0.1");
  EXPECT_EQ(upgrade(), kInstalled);
  EXPECT_THAT(service_.starts, ElementsAre("90.0.1"));
}

TEST_F(Installers, KeepsNoReleaseThatIsWithdrawnDuringItsTrial) {
  arrive("90.0.0");
  service_.during_trial = [&] { arrive("90.0.1"); };
  EXPECT_EQ(upgrade(), kWentBack);
  EXPECT_THAT(service_.starts, ElementsAre("90.0.0", own_));
  EXPECT_THAT(installed(), ElementsAre(own_));
}

TEST_F(Installers, KeepsNoReleaseThatLosesASavedFile) {
  arrive("90.0.0");
  os::write_file(state_ / "page.key", as_bytes("saved"));
  service_.during_trial = [&] { remove(state_ / "page.key"); };
  for (const Outcome::Kind outcome : {kWentBack, kWentBack, kNothingToDo}) {
    EXPECT_EQ(upgrade(), outcome);
    EXPECT_EQ(as_text(os::read_file(state_ / "page.key")), "saved");
  }
}

TEST_F(Installers, KeepsNoReleaseThatSpoilsAPortfolio) {
  arrive("90.0.0");
  const fs::path user = state_ / "layouts/1000";
  valuation::save_portfolio(user, {"held", {.portfolio = "a"}}, false);
  service_.during_trial = [&] { resize_file(*fs::directory_iterator(user / "saved"), 0); };
  EXPECT_EQ(upgrade(), kWentBack);
  EXPECT_EQ(valuation::load_portfolio(user, {.portfolio = "a"}).holdings, "held");
}

TEST_F(Installers, KeepsTheCopyUntilTheDaemonHasMendedFromIt) {
  arrive("90.0.0");
  os::write_file(state_ / "page.key", as_bytes("saved"));
  service_.during_trial = [&] { remove(state_ / "page.key"); };
  service_.can_mend = false;
  EXPECT_EQ(upgrade(), kWentBack);
  service_.during_trial = nullptr;
  EXPECT_THROW(upgrade(), InputError);
  service_.can_mend = true;
  EXPECT_EQ(upgrade(), kInstalled);
  EXPECT_EQ(as_text(os::read_file(state_ / "page.key")), "saved");
}

TEST_F(Installers, PrefersAWithdrawnReleaseToNoneOnceTheAirHasChanged) {
  arrive("91.0.0", {.air_format = 99, .is_offered = false});
  EXPECT_EQ(installer().change_over().kind, kInstalled);
}

TEST_F(Installers, KeepsTheMarksOfTheReleaseBefore) {
  arrive("90.0.0");
  const fs::path noted =
      inbox::hidden_folder(releases_.private_folder() / "offers") / last_manifest_.filename();
  os::make_folder(noted.parent_path());
  copy_file(last_manifest_, noted);
  os::write_file(fs::path(noted).replace_extension(".failed"), {});
  for (int night = 0; night < 2; ++night) EXPECT_EQ(upgrade(), kNothingToDo);
}

TEST_F(Installers, TriesNoReleaseWhileThePresentOneCannotRead) {
  arrive("90.0.0");
  service_.failing = {own_};
  EXPECT_EQ(upgrade(), kNothingToDo);
  EXPECT_THAT(service_.starts, IsEmpty());
}

TEST_F(Installers, BringsBackNoReleaseThatTheSiteHasLeft) {
  const fs::path package = arrive("90.0.0");
  EXPECT_EQ(upgrade(), kInstalled);
  installer().go_back();
  sign(package, "90.0.0", {});
  EXPECT_EQ(upgrade(), kNothingToDo);
}

TEST_F(Installers, GoesBackFromAFailedReleaseUntilItIsBuiltAgain) {
  const fs::path package = arrive("90.0.0");
  service_.failing = {"90.0.0"};
  EXPECT_EQ(upgrade(), kWentBack);
  EXPECT_EQ(upgrade(), kNothingToDo);
  EXPECT_THAT(service_.starts, ElementsAre("90.0.0", own_));
  EXPECT_THAT(installed(), ElementsAre(own_));
  service_.failing = {};
  sign(package, "90.0.0", {});
  EXPECT_EQ(upgrade(), kNothingToDo);
  arrive("90.0.0");
  EXPECT_EQ(upgrade(), kInstalled);
}

TEST_F(Installers, DoesNotBlameAReleaseForAFade) {
  arrive("90.0.0");
  service_.during_trial = [&] { service_.failing = {"90.0.0", own_}; };
  EXPECT_EQ(upgrade(), kWentBack);
  service_.during_trial = nullptr;
  service_.failing = {};
  EXPECT_EQ(upgrade(), kInstalled);
}

TEST_F(Installers, LeavesADaemonAloneThatItCouldNotJudge) {
  arrive("90.0.0");
  service_.is_there = false;
  EXPECT_THROW(upgrade(), InputError);
  EXPECT_THAT(service_.starts, IsEmpty());

  service_.is_there = true;
  arrive("90.0.1");
  EXPECT_EQ(upgrade(), kInstalled);
  installer().go_back();
  EXPECT_THAT(service_.starts, ElementsAre("90.0.1", own_));
}

TEST_F(Installers, GoesBackIfItFailsItselfAndLetsNoOtherInMeanwhile) {
  arrive("90.0.0");
  service_.during_trial = [&] { installer(); };
  EXPECT_THROW(upgrade(), InputError);
  EXPECT_THAT(service_.starts, ElementsAre("90.0.0", own_));
}

TEST_F(Installers, EndsATrialWithTheProcessThatBeganIt) {
  {
    const os::Descriptor lock = releases_.take();
    const os::Descriptor trial = releases_.begin_trial(files::ReleaseNumber::parse("90.0.0"));
    service_.restart();
  }
  EXPECT_EQ(releases_.on_trial(), std::nullopt);
  EXPECT_EQ(upgrade(), kNothingToDo);
  EXPECT_THAT(service_.starts, ElementsAre("90.0.0", own_));
}

TEST_F(Installers, FollowsTheAirToItsNextFormatAndBack) {
  arrive("90.0.0");
  arrive("91.0.0", {.air_format = 99});
  EXPECT_EQ(upgrade(), kInstalled);
  EXPECT_EQ(upgrade(), kNothingToDo);
  service_.failing = {"91.0.0"};  // It was a false alarm.
  EXPECT_EQ(installer().change_over().kind, kWentBack);
  for (const auto& [reads, fails] :
       {std::pair("91.0.0", "90.0.0"), {"90.0.0", "91.0.0"}, {"91.0.0", "90.0.0"}}) {
    service_.failing = {fails};
    EXPECT_EQ(installer().change_over().kind, kInstalled);
    EXPECT_EQ(upgrade(), kNothingToDo);
    EXPECT_EQ(current(), reads);
  }
}

}  // namespace
}  // namespace kestrel::upgrades
