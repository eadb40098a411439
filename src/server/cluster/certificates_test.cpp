#include "server/cluster/certificates.h"

#include <gtest/gtest.h>

#include "server/cluster/certificate_notes.h"

namespace kestrel::cluster {
namespace {

FeedTime at(int second) { return FeedTime(std::chrono::seconds(second)); }

TEST(Serials, ABoundRevokesTheEarlierOnesAndThoseOfEarlierReleases) {
  const Serials revoked{all_before(next_serial({}, at(20)))};
  EXPECT_TRUE(is_revoked(revoked, next_serial({}, at(19))));
  EXPECT_TRUE(is_revoked(revoked, "F123456789ABCDEF0123456789ABCD"));
  EXPECT_FALSE(is_revoked(revoked, next_serial({}, at(21))));
}

TEST(Serials, ABoundLeavesThoseOfOtherIssuersAlone) {
  const Serials revoked{all_before(next_serial({}, at(20)))};
  for (const char* serial : {"", "01", "1000", "-05", "0123456789ABCDEF0123456789ABCDEF01234567"})
    EXPECT_FALSE(is_revoked(revoked, serial)) << serial;
}

TEST(Serials, RiseThoughTheClockGoesBack) {
  const std::string old = next_serial({}, at(30));
  const Serials revoked{all_before(next_serial({old}, at(20)))};
  EXPECT_TRUE(is_revoked(revoked, old));
  EXPECT_FALSE(is_revoked(revoked, next_serial(revoked, at(-10))));
}

TEST(Serials, ACertificateCarriesItsPlaceInThatOrder) {
  const CertifiedKey authority = make_authority("a test");
  const std::string old = serial_of(certify_host(authority, "127.0.0.1").certificate);
  const Serials revoked{all_before(next_serial({old}, FeedTime::max()))};
  EXPECT_TRUE(is_revoked(revoked, old));
  EXPECT_FALSE(is_revoked(revoked, serial_of(certify_host(authority, "127.0.0.1", revoked).certificate)));
}

TEST(CertificateNotes, AGrantThatIsRepeatedRevokesOnlyTheHoldersOtherCertificates) {
  const Grant grant{{"s1", "here"}, "0C"};
  CertificateNotes notes;
  notes.note_holder("0A", grant.holder);
  notes.note_holder("0B", {"s2", "here"});
  notes.note_holder(grant.serial, grant.holder);
  EXPECT_EQ(notes.notes_for(grant).revoked(), Serials{"0A"});
  EXPECT_FALSE(notes.shows(grant));
  EXPECT_TRUE(notes.shows({grant.holder, grant.serial, false}));
  EXPECT_TRUE(notes.revoke({"0A"}).shows(grant));
}

}  // namespace
}  // namespace kestrel::cluster
