#include "terminal/valuation/settlement.h"

#include <gmock/gmock.h>

#include "base/record/basics.h"

namespace kestrel::valuation {
namespace {

constexpr std::string_view kSideLayout = R"(format = 1
[[tables]]
columns = [
  { header = "Symbol", is = "symbol" },
  { header = "Qty", is = "quantity" },
  { header = "Side", values = { Long = "count", Short = "minus" } },
]
[lines]
"Positions as of <date>" = "skip"
)";

Portfolio settled(const std::string& text, const SavedLayouts& layouts, const Proposer& propose) {
  Market market;
  market.learn("A", {true, 10, "USD"});
  return settle({.sheet = read_holdings(csv::whole_text(text)), .layouts = layouts}, propose, market);
}

Proposal unamended(FileReader&, const Layout& base, const Choices&) { return {base}; }

TEST(Settlement, NoProposerCanMakeATotalComplete) {
  const auto sure_of_itself = [](auto&&...) { return Proposal{parse_layout(kSideLayout)}; };
  const Portfolio portfolio = settled("Symbol,Qty,Side\nA,5,Short\n", {}, sure_of_itself);
  EXPECT_EQ(portfolio.holdings.at(0).quantity.text(), "-5");
  EXPECT_EQ(portfolio.basis, Basis::kUnconfirmed);
}

TEST(Settlement, NoProposerCanChangeACompleteTotal) {
  const auto meddler = [](FileReader&, Layout base, auto&&...) {
    base.tables[0].columns[1].role = Role::kSubtract;
    return Proposal{base};
  };
  EXPECT_EQ(settled("Symbol,Qty\nA,5\n", {}, unamended).basis, Basis::kStandard);
  EXPECT_EQ(settled("Symbol,Qty\nA,5\n", {}, meddler).basis, Basis::kUnconfirmed);
}

TEST(Settlement, TheReaderAloneNoticesWhatALayoutHasNotHad) {
  const SavedLayouts layouts = {{"sides", parse_layout(kSideLayout)}};
  EXPECT_EQ(settled("Positions as of 8 Jan 2027\nSymbol,Qty,Side\nA,5,Short\n", layouts, unamended).basis,
            Basis::kLayout);
  for (const char* text :
       {"Symbol,Qty,Side\nA,5,Lent\n", "Closed\nSymbol,Qty,Side\nA,5,Long\n", "Symbol,Qty,Side\nA,5,\n",
        "Symbol,Qty,Side\nA,5,Long\nA,5,Long\n", "Symbol,Qty,Side\nA,5 lots,Long\n",
        "Symbol,Qty,Side\nA,5,Long,Sold\n", "Symbol,Qty,Side\nA,\"1,234\",Long\n", "Symbol,Qty,Side\n"})
    EXPECT_EQ(settled(text, layouts, unamended).basis, Basis::kUnconfirmed) << text;
}

TEST(Layouts, AreReadBackAsTheyWereWritten) {
  Layout layout = parse_layout(kSideLayout);
  layout.lines["\"quoted\" \\ größe"] = parse_rule("cash eur");
  layout.rows[{"A", "a, <number>", "5", 1}] = parse_rule("times 0.5");
  layout.known["A\tB\n"] = {"alpha"};
  layout.aliases["BRK/B"] = "BRK.B";
  EXPECT_EQ(parse_layout(to_toml(layout)), layout);
}

TEST(Layouts, ThatAreMisspeltUnfinishedOrNewerAreRefused) {
  for (const char* text :
       {"", "format = 3", "format = 1\nrepeat = true", "format = 1\nrepeats = \"?\"",
        "format = 1\ntables = 3", "format = 1\n[lines]\na = \"?\"", "format = 1\n[lines]\na = \"\"",
        "format = 1\n[lines]\na = \"skip\"\nA = \"total\"",
        "format = 1\n[[tables]]\ncolumns = [{ is = \"qty\" }]", "format = 1\ndecimal_mark = \"x\"", "["})
    EXPECT_THROW(parse_layout(text), InputError) << text;
}

}  // namespace
}  // namespace kestrel::valuation
