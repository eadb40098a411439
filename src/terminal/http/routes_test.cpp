#include "terminal/http/routes.h"

#include <nlohmann/json.hpp>

#include "base/http/form_data.h"
#include "terminal/forms/json_forms.h"
#include "terminal/runtime/test_feed.h"

namespace kestrel::client_testing {
namespace {

struct PatientCaller final : http::Caller {
  [[nodiscard]] std::stop_token stop_token() const override { return {}; }
  void send_line(std::string) override { on_line(); }
  [[nodiscard]] std::optional<uid_t> user() const override { return owner; }
  std::optional<uid_t> owner;
  std::function<void()> on_line = [] { throw std::runtime_error("it streams"); };
};

TEST(Routes, LargeAnswersThatClientsHaveNotTakenShareOneBound) {
  TestFeed feed;
  Terminal terminal(feed.file(), feed.options());
  http::Routes routes(terminal, TestFeed::kFeed);
  PatientCaller caller;
  // At 40 bytes a value, each key takes 40 KB.
  const auto ask = [&](const char* path, std::size_t keys) {
    http::Parameters query(keys, {"key", numbered_key(1)});
    query.insert(query.end(), 1000, {"field", "bid"});
    return routes.handle({.method = "GET", .path = path, .query = query}, caller);
  };
  std::vector<http::Reply> unsent;
  while (unsent.size() < 7) unsent.push_back(ask("/v1/read", 1000));
  EXPECT_THROW(ask("/v1/read", 10), http::HttpRefusal);
  EXPECT_THROW(ask("/v1/watch", 10), http::HttpRefusal);
  EXPECT_EQ(ask("/v1/read", 1).status, 200);
  unsent.pop_back();
  EXPECT_EQ(ask("/v1/read", 10).status, 200);
}

TEST(Routes, AValuationRefusesAPartOfItsFormThatItWouldNotUse) {
  TestFeed feed;
  Terminal terminal(feed.file(), feed.options());
  http::Routes routes(terminal, TestFeed::kFeed);
  PatientCaller caller;
  const auto value_with = [&](const std::string& part) {
    const auto [type, body] = http::encode_form({{"holdings", numbered_key(1) + ",5\n"}, {part, "A,B"}});
    return routes.handle({"POST", "/v1/value", {{"price", "bid"}}, {{"content-type", type}}, body}, caller);
  };
  EXPECT_EQ(value_with("aliases").status, 200);
  for (const char* part : {"price", "alias", "at_ns", ""}) EXPECT_THROW(value_with(part), InputError) << part;
}

TEST(Routes, NobodysConfirmationChangesAnotherUsersTotal) {
  TestFeed feed;
  Terminal terminal(feed.file(), feed.options());
  const std::filesystem::path folder = feed.file().parent_path();
  http::Routes routes(terminal, TestFeed::kFeed, {folder / "firm", folder / "own", folder / "others", 1000});
  const auto value = [&](std::optional<uid_t> user, const std::string& code = "") {
    PatientCaller caller;
    caller.owner = user;
    const http::HttpRequest request{.method = "POST",
                                    .path = "/v1/value",
                                    .query = {{"price", "bid"}, {"confirm", code}},
                                    .body = "Symbol,Qty\n" + numbered_key(1) + ",5\nEnd of book\n"};
    return nlohmann::json::parse(routes.handle(request, caller).body);
  };
  const std::string code = value(1001)["confirm"];
  EXPECT_THROW(value(std::nullopt, code), InputError);
  EXPECT_TRUE(value(1001, code)["saved"]);
  EXPECT_EQ(value(1001)["reading"], "layout");
  for (const std::optional<uid_t> other :
       {std::optional<uid_t>(1000), std::optional<uid_t>(1002), std::optional<uid_t>()})
    EXPECT_EQ(value(other)["reading"], "unconfirmed");
  EXPECT_FALSE(std::filesystem::exists(folder / "firm"));
}

TEST(Routes, ATokenReadsOnlyItsChannelsAndOnlyUntilItIsChanged) {
  TestFeed feed;
  Terminal terminal(feed.file(), feed.options());
  const std::filesystem::path file = feed.file().parent_path() / "tokens.toml";
  const auto allow = [&](std::vector<std::string> channels) {
    std::ofstream(file) << http::tokens_text(
        {{"desk", http::digest_of_token("secret"), std::move(channels)}});
  };
  allow({"other"});
  const auto tokens = std::make_shared<http::Tokens>(file);
  http::Routes routes(terminal, TestFeed::kFeed, {}, tokens);
  PatientCaller caller;
  const auto ask = [&](const char* path, http::Parameters query, const std::string& body = "{}") {
    query.emplace_back("token", "secret");
    return nlohmann::json::parse(routes.handle({"POST", path, query, {}, body}, caller).body);
  };
  const http::Parameters key = {{"key", numbered_key(100)}};
  const auto value = [&] {
    return ask("/v1/value", {{"price", "bid"}}, "symbol,quantity\n" + numbered_key(100) + ",5\n");
  };
  EXPECT_EQ(ask("/v1/read", key)["records"][0]["status"], "not_entitled");
  EXPECT_EQ(value()["positions"][0]["price"], nullptr);

  allow({});
  tokens->reload();
  EXPECT_NE(value()["positions"][0]["price"], nullptr);
  std::ofstream(file) << "[[tokens";
  EXPECT_THROW(tokens->reload(), InputError);
  EXPECT_THROW(ask("/v1/read", key), http::HttpRefusal);
  allow({});
  tokens->reload();
  EXPECT_TRUE(ask("/v1/read", key)["records"][0].contains("values"));

  caller.on_line = [&, lines = 0]() mutable {
    if (++lines > 1) throw std::runtime_error("the stream goes on");
    allow({"other"});
    tokens->reload();
  };
  EXPECT_THROW(ask("/v1/watch", key), http::HttpRefusal);
}

TEST(JsonForms, AnAgeHasTheTimeSinceTheTerminalGaveTheAnswer) {
  const Stamp stamp{.age = std::chrono::seconds(1), .given = BootClock::now() - std::chrono::seconds(4)};
  for (const std::string& line :
       {forms::to_json(Answer{.stamp = stamp}), forms::to_json(valuation::Valuation{.stamp = stamp})}) {
    constexpr std::string_view kAge = R"("age_ms":)";
    EXPECT_GE(std::stod(line.substr(line.find(kAge) + kAge.size())), 5000) << line;
  }
}

}  // namespace
}  // namespace kestrel::client_testing
