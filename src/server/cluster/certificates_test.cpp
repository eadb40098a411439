#include "server/cluster/certificates.h"

#include <gtest/gtest.h>

#include "server/cluster/certificate_notes.h"

namespace kestrel::cluster {
namespace {

/// As 0.6.0 issued it, in that nanosecond.
std::string serial_at(int issue) { return "4B4600000000000000" + std::to_string(issue) + "0123456789ABCDEF"; }

TEST(Serials, ABoundRevokesTheEarlierOnesAndThoseOfEarlierReleases) {
  const Serials revoked{"<" + serial_at(20)};
  EXPECT_TRUE(is_revoked(revoked, serial_at(19)));
  EXPECT_TRUE(is_revoked(revoked, "F123456789ABCDEF0123456789ABCD"));
  EXPECT_FALSE(is_revoked(revoked, serial_at(21)));
}

TEST(Serials, ABoundLeavesThoseOfOtherIssuersAlone) {
  const Serials revoked{"<" + serial_at(20)};
  for (const char* serial : {"", "01", "1000", "-05", "0123456789ABCDEF0123456789ABCDEF01234567"})
    EXPECT_FALSE(is_revoked(revoked, serial)) << serial;
}

TEST(Serials, NoBoundRevokesANewCertificate) {
  const std::string serial = serial_of(certify_host(make_authority("a test"), "127.0.0.1").certificate);
  EXPECT_FALSE(is_revoked({"<4B46" + std::string(32, 'F')}, serial));
  EXPECT_TRUE(is_revoked({serial}, serial));
}

TEST(Serials, ABoundShowsThatSomeCertificatesAreUntracked) {
  const std::string authority = make_authority("a test").certificate;
  EXPECT_FALSE(has_untracked_certificates(authority, {serial_at(19)}, true));
  EXPECT_TRUE(has_untracked_certificates(authority, {"<" + serial_at(20)}, false));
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
