#include "tools/upgrades/state_copy.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/os/scratch_folder.h"
#include "terminal/runtime/state_folder.h"
#include "terminal/valuation/saved_portfolio.h"

namespace kestrel::upgrades {
namespace {

class StateCopies : public ::testing::Test {
 protected:
  StateCopies() {
    save_floor(10);
    save("a", "before");
    save("b", "before");
    valuation::save_portfolio(folders_.own_layouts, {"own", {.portfolio = "a"}}, false);
    copy_state(folders_, geteuid(), later_, copy_);
    os::write_file(cache_, {});
  }

  void save_floor(Version version) {
    runtime::StateFolder(state_.path(), 7).save_floor({.floor_version = version});
  }
  Version floor() { return runtime::StateFolder(state_.path(), 7).load_floor().floor_version; }
  void save(const std::string& name, const std::string& holdings) {
    valuation::save_portfolio(user_, {holdings, {.portfolio = name}}, false);
  }
  std::string saved(const std::string& name) {
    return valuation::load_portfolio(user_, {.portfolio = name}).holdings;
  }

  const files::ReleaseNumber later_ = files::ReleaseNumber::parse("90.0.0");
  os::ScratchFolder state_;
  os::ScratchFolder other_;
  DaemonFolders folders_{state_.path(), other_.path() / "home"};
  std::filesystem::path copy_ = other_.path() / "copy";
  std::filesystem::path user_ = state_.path() / "layouts/1000";
  std::filesystem::path cache_ = state_.path() / "0000000000000007.cache";
};

TEST_F(StateCopies, KeepsWhatAFailedTrialHasSavedButItsCache) {
  save_floor(20);
  save("a", "during");
  save("c", "during");
  EXPECT_THAT(mend_state(folders_, copy_), ::testing::IsEmpty());
  EXPECT_EQ(floor(), 20U);
  EXPECT_EQ(saved("a") + saved("b") + saved("c"), "duringbeforeduring");
  EXPECT_FALSE(exists(cache_));
}

TEST_F(StateCopies, PutsBackWhatAFailedTrialHasLostOrSpoilt) {
  os::write_file(state_.path() / "0000000000000007.floor", as_bytes("a later format"));
  valuation::forget_portfolio(user_, "a");
  os::write_file(std::filesystem::directory_iterator(user_ / "saved")->path(), as_bytes("a later format"));
  os::write_file(user_ / "new.toml", as_bytes("a later format"));
  EXPECT_EQ(mend_state(folders_, copy_).size(), 4U);
  EXPECT_EQ(floor(), 10U);
  EXPECT_EQ(saved("a") + saved("b"), "beforebefore");
  EXPECT_FALSE(exists(user_ / "new.toml"));
}

TEST_F(StateCopies, DoesNotReviveAPortfolioThatAnotherFileHasOutdated) {
  valuation::outdate_saved_portfolio(user_, "a", {});
  mend_state(folders_, copy_);
  EXPECT_THROW(saved("a"), InputError);
}

TEST_F(StateCopies, PutsNothingBackOnceTheTrialHasPassed) {
  copy_state(folders_, geteuid(), files::own_release().number, copy_);
  valuation::forget_portfolio(user_, "a");
  mend_state(folders_, copy_);
  EXPECT_THROW(saved("a"), InputError);
  EXPECT_TRUE(exists(cache_));
}

TEST_F(StateCopies, OutlastTheWholeStateFolderAndTheHome) {
  remove_all(state_.path());
  remove_all(folders_.own_layouts);
  mend_state(folders_, copy_);
  EXPECT_EQ(floor(), 10U);
  EXPECT_EQ(saved("a") + saved("b"), "beforebefore");
  EXPECT_EQ(valuation::load_portfolio(folders_.own_layouts, {.portfolio = "a"}).holdings, "own");
}

TEST_F(StateCopies, ReviveNothingThatIsDeletedAfterTheFailedTrial) {
  mend_state(folders_, copy_);
  valuation::forget_portfolio(user_, "a");
  mend_state(folders_, copy_);
  EXPECT_THROW(saved("a"), InputError);
}

TEST_F(StateCopies, AreMendedFromWithinTheStateFolderUnderAPackageOfTheReleaseBefore) {
  const std::filesystem::path inner = state_.path() / "before-trial";
  create_directory(inner);
  rename(state_.path() / "layouts", inner / "layouts");
  os::write_file(inner / "release", as_bytes(later_.text()));
  EXPECT_EQ(settle_inner_copy(state_.path()).size(), 2U);
  EXPECT_EQ(saved("a") + saved("b"), "beforebefore");
  EXPECT_FALSE(exists(inner));
}

TEST_F(StateCopies, AreMendedWhateverStandsInTheWay) {
  remove_all(state_.path() / "layouts");
  os::write_file(state_.path() / "layouts", {});
  remove(state_.path() / "0000000000000007.floor");
  create_directory(state_.path() / "0000000000000007.floor");
  mend_state(folders_, copy_);
  EXPECT_EQ(floor(), 10U);
  EXPECT_EQ(saved("a") + saved("b"), "beforebefore");
}

TEST_F(StateCopies, HoldNothingOfAnotherUser) {
  EXPECT_EQ(status(copy_).permissions(), std::filesystem::perms::owner_read);
  EXPECT_THROW(copy_state(folders_, geteuid() + 1, later_, copy_), InputError);
}

}  // namespace
}  // namespace kestrel::upgrades
