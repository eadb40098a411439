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
    copy_state_for_trial(state_.path(), later_);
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
  std::filesystem::path user_ = state_.path() / "layouts/1000";
  std::filesystem::path cache_ = state_.path() / "0000000000000007.cache";
};

TEST_F(StateCopies, KeepsWhatAFailedTrialHasSavedButItsCache) {
  save_floor(20);
  save("a", "during");
  save("c", "during");
  EXPECT_THAT(settle_state(state_.path()), ::testing::IsEmpty());
  EXPECT_EQ(floor(), 20U);
  EXPECT_EQ(saved("a") + saved("b") + saved("c"), "duringbeforeduring");
  EXPECT_FALSE(exists(cache_));
}

TEST_F(StateCopies, PutsBackWhatAFailedTrialHasLostOrSpoiltHoweverOftenItStarted) {
  os::write_file(state_.path() / "0000000000000007.floor", as_bytes("a later format"));
  valuation::forget_portfolio(user_, "a");
  os::write_file(std::filesystem::directory_iterator(user_ / "saved")->path(), as_bytes("a later format"));
  os::write_file(user_ / "new.toml", as_bytes("a later format"));
  copy_state_for_trial(state_.path(), later_);
  EXPECT_EQ(settle_state(state_.path()).size(), 4U);
  EXPECT_EQ(floor(), 10U);
  EXPECT_EQ(saved("a") + saved("b"), "beforebefore");
  EXPECT_FALSE(exists(user_ / "new.toml"));
}

TEST_F(StateCopies, DoesNotReviveAPortfolioThatAnotherFileHasOutdated) {
  valuation::outdate_saved_portfolio(user_, "a", {});
  settle_state(state_.path());
  EXPECT_THROW(saved("a"), InputError);
}

TEST_F(StateCopies, PutsNothingBackOnceTheTrialHasPassed) {
  copy_state_for_trial(state_.path(), files::own_release().number);
  valuation::forget_portfolio(user_, "a");
  settle_state(state_.path());
  EXPECT_THROW(saved("a"), InputError);
  EXPECT_TRUE(exists(cache_));
  EXPECT_FALSE(exists(state_.path() / "before-trial"));
}

}  // namespace
}  // namespace kestrel::upgrades
