#include "terminal/valuation/saved_portfolio.h"

#include <gtest/gtest.h>
#include <unistd.h>

#include "base/record/basics.h"

namespace kestrel::valuation {
namespace {

struct SavedPortfolios : testing::Test {
  ~SavedPortfolios() override { remove_all(folder); }
  void save(const std::string& name, std::size_t bytes) const {
    save_portfolio(
        folder, {std::string(bytes, 'A'), {.currency = "USD", .prices = {"bid"}, .portfolio = name}}, false);
  }

  std::filesystem::path folder =
      std::filesystem::temp_directory_path() / ("saved-" + std::to_string(getpid()));
};

TEST_F(SavedPortfolios, KeepTheirOptionsUnlessOthersAreGiven) {
  save("../Pensión", 3);
  const SavedPortfolio saved = load_portfolio(folder, {.currency = "EUR", .portfolio = "../Pensión"});
  EXPECT_EQ(std::tie(saved.holdings, saved.options.currency, saved.options.prices.at(0)),
            std::tuple("AAA", "EUR", "bid"));
  EXPECT_THROW(save(" ", 1), InputError);
  EXPECT_THROW(save_portfolio(folder, saved, true), InputError);
  resize_file(std::filesystem::directory_iterator(folder / "saved")->path(), 4);
  EXPECT_THROW(load_portfolio(folder, saved.options), InputError);
}

TEST_F(SavedPortfolios, AreRefusedOnceAnotherFileIsConfirmedUnderTheirName) {
  const auto confirm = [&](const char* name, const char* text) {
    outdate_saved_portfolio(folder, name, read_holdings(csv::whole_text(text)));
  };
  save("one", 3);
  confirm("one", "AAA");
  confirm("two", "BBB");
  confirm("", "BBB");
  EXPECT_EQ(load_portfolio(folder, {.portfolio = "one"}).holdings, "AAA");
  confirm("one", "BBB");
  EXPECT_THROW(load_portfolio(folder, {.portfolio = "one"}), InputError);
  save("one", 4);
  EXPECT_EQ(load_portfolio(folder, {.portfolio = "one"}).holdings, "AAAA");
  confirm("one", "BBB");
  forget_portfolio(folder, "one");
  EXPECT_TRUE(is_empty(folder / "saved"));
}

TEST_F(SavedPortfolios, ShareOneBound) {
  save("one", kMostSavedBytes / 2);
  save("one", kMostSavedBytes / 2);
  EXPECT_THROW(save("two", kMostSavedBytes / 2), InputError);
  forget_portfolio(folder, "one");
  EXPECT_THROW(load_portfolio(folder, {.portfolio = "one"}), InputError);
  save("two", kMostSavedBytes / 2);
}

}  // namespace
}  // namespace kestrel::valuation
