#include "format/files/offered_releases.h"

#include <gtest/gtest.h>

#include <random>

#include "format/files/carousel.h"

namespace kestrel::files {
namespace {

using namespace std::chrono_literals;
using enum Standing;

class Offers : public ::testing::Test {
 protected:
  Manifest signed_now(std::uint8_t content, const char* architecture = "amd64") {
    return {.signed_at = now_ += 1s, .digest = {content}, .release = Release{{}, architecture, 4}};
  }
  void offer(const Manifest& release) { schema_ = offering(schema_, release, now_ += 1s); }
  [[nodiscard]] Standing standing(const Manifest& release) const {
    return standing_of(release, parse_offered(schema_.releases));
  }

  Schema schema_ = schema_from_json(
      R"({"key": "k", "fields": [{"name": "k", "type": "text"}, {"name": "v", "type": "int"}]})");
  FeedTime now_{1'800'000'000s};
};

TEST_F(Offers, ReplaceOnlyTheReleaseForTheSameMachines) {
  const Manifest first = signed_now(1);
  const Manifest other = signed_now(2, "arm64");
  offer(first);
  EXPECT_EQ(standing(other), kUnknown);
  offer(other);
  offer(signed_now(3));
  EXPECT_EQ(standing(first), kWithdrawn);
  EXPECT_EQ(standing(other), kOffered);
}

TEST_F(Offers, RefuseASigningFromBeforeThePresentOne) {
  const Manifest never_sent = signed_now(1);
  offer(signed_now(2));
  EXPECT_THROW(offer(never_sent), InputError);
}

TEST_F(Offers, AreCorrectedAfterASigningInTheFuture) {
  Manifest early = signed_now(1);
  early.signed_at += 24h;
  offer(early);
  offer(signed_now(2));
  EXPECT_THROW(offer(early), InputError);
  EXPECT_EQ(standing(early), kWithdrawn);
}

TEST_F(Offers, ChangeOnlyByANewSigningHoweverSendersRestart) {
  std::mt19937 random(91);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  std::vector<Manifest> sent;
  for (int round = 0; round < 300; ++round) {
    offer(sent.emplace_back(signed_now(random() % 12)));
    const Schema before = schema_;
    Manifest restarted = sent[random() % sent.size()];
    if (random() % 2 == 0) restarted.signed_at = known_signing(schema_, restarted).value();
    if (restarted.digest == sent.back().digest) {
      offer(restarted);
    } else {
      EXPECT_THROW(offer(restarted), InputError);
    }
    ASSERT_EQ(schema_, before);
    ASSERT_EQ(standing(sent.back()), kOffered);
  }
}

TEST_F(Offers, RefuseAFastSigningThatTheOperatorHasSinceReplaced) {
  Manifest refused = signed_now(1);
  refused.signed_at += 25s;
  schema_ = noting_refusal(schema_, refused);
  const Manifest correction = signed_now(2);
  offer(correction);
  schema_ = noting_refusal(schema_, refused);
  now_ += 25s;
  EXPECT_THROW(offer(refused), WithdrawnRelease);  // Its command is run again.
  EXPECT_EQ(standing(correction), kOffered);
}

TEST_F(Offers, TakeARefusedSigningThatNothingHasReplacedAndAnyOtherOfItsPackage) {
  Manifest refused = signed_now(1);
  refused.signed_at += 25s;
  schema_ = noting_refusal(schema_, refused);
  EXPECT_EQ(known_signing(schema_, refused), std::nullopt);
  offer(signed_now(2, "arm64"));
  EXPECT_NO_THROW(offering(schema_, refused, now_ + 25s));
  offer(signed_now(2));
  offer(signed_now(1));
  EXPECT_EQ(standing(refused), kOffered);
}

TEST_F(Offers, GoOnForEver) {
  for (std::uint8_t content = 0; content < 200; ++content) offer(signed_now(content));
  for (std::uint8_t content = 0; content < 200; ++content)
    schema_ = noting_refusal(schema_, signed_now(content));
  EXPECT_EQ(standing(signed_now(199)), kOffered);
}

TEST(Signings, OfOneFileAtOneTimeAreTheSame) {
  const auto sign = [](const Bytes& content) {
    return sign_file({.name = "a", .piece_bytes = 1000}, content, 7, {1});
  };
  EXPECT_EQ(sign({1}).signed_manifest, sign({1}).signed_manifest);
  EXPECT_NE(sign({1}).piece_seed, sign({2}).piece_seed);
}

}  // namespace
}  // namespace kestrel::files
