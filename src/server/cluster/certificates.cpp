#include "server/cluster/certificates.h"

#include <arpa/inet.h>
#include <fmt/format.h>
#include <openssl/core_names.h>
#include <openssl/err.h>
#include <openssl/param_build.h>
#include <openssl/pem.h>
#include <openssl/rand.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <charconv>
#include <memory>
#include <optional>
#include <stdexcept>

#include "base/config/address.h"
#include "server/cluster/archive_certificate.h"

namespace kestrel::cluster {
namespace {

/// All time, so that no clock, however wrong, can part the servers.
constexpr const char* kValidFrom = "19700101000000Z";
constexpr const char* kValidUntil = "99991231235959Z";
/// A serial of 0.6.0 is this mark, the nanosecond of its issue, and a random number.
constexpr std::string_view kSerialMark = "4B46";
constexpr std::size_t kDigitsOfNumber = 16;
constexpr std::size_t kDigitsOfRandomSerial = 30;
constexpr char kBefore = '<';

/// When 0.6.0 issued a certificate, or zero if an earlier release did. Empty for any other.
std::optional<std::uint64_t> issue_of(std::string_view serial) {
  if (serial.size() == kDigitsOfRandomSerial && serial.front() >= '8') return 0;
  if (serial.size() != kSerialMark.size() + 2 * kDigitsOfNumber || !serial.starts_with(kSerialMark))
    return std::nullopt;
  const std::string_view digits = serial.substr(kSerialMark.size(), kDigitsOfNumber);
  std::uint64_t issue = 0;
  std::from_chars(digits.data(), digits.data() + digits.size(), issue, 16);
  return issue;
}

std::optional<std::uint64_t> bound_of(std::string_view entry) {
  return entry.starts_with(kBefore) ? issue_of(entry.substr(1)) : std::nullopt;
}

void check(bool succeeded) {
  if (succeeded) return;
  const char* reason = ERR_reason_error_string(ERR_get_error());
  throw std::runtime_error(std::string("cannot make a certificate: ") +
                           (reason == nullptr ? "no reason given" : reason));
}

std::string random_digits() {
  std::array<unsigned char, 16> random{};
  check(RAND_bytes(random.data(), random.size()) == 1);
  return fmt::format("{:02X}", fmt::join(random, ""));
}

template <typename Object, typename Free>
std::shared_ptr<Object> own(Object* object, Free free) {
  check(object != nullptr);
  return {object, free};
}

std::shared_ptr<BIO> reader_of(const std::string& text) {
  return own(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())), BIO_free);
}

/// Null unless the text is a certificate.
std::shared_ptr<X509> parse_certificate(const std::string& text) {
  return {PEM_read_bio_X509(reader_of(text).get(), nullptr, nullptr, nullptr), X509_free};
}

template <typename Write>
std::string pem_text(Write write) {
  const auto buffer = own(BIO_new(BIO_s_mem()), BIO_free);
  check(write(buffer.get()) == 1);
  std::string text(BIO_ctrl_pending(buffer.get()), '\0');
  check(BIO_read(buffer.get(), text.data(), static_cast<int>(text.size())) > 0);
  return text;
}

std::shared_ptr<ASN1_INTEGER> number_of(const std::string& serial) {
  const std::string text = serial.starts_with('-') ? "-0x" + serial.substr(1) : "0x" + serial;
  return own(s2i_ASN1_INTEGER(nullptr, text.c_str()), ASN1_INTEGER_free);
}

using Key = std::shared_ptr<EVP_PKEY>;

Key fresh_key() { return own(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"), EVP_PKEY_free); }

Key parse_key(const std::string& text) {
  return own(PEM_read_bio_PrivateKey(reader_of(text).get(), nullptr, nullptr, nullptr), EVP_PKEY_free);
}

/// The P-256 key whose private number is the secret.
Key key_from(ByteView secret) {
  const auto curve = own(EC_GROUP_new_by_curve_name(NID_X9_62_prime256v1), EC_GROUP_free);
  const auto scratch = own(BN_CTX_new(), BN_CTX_free);
  const auto number = own(BN_bin2bn(secret.data(), static_cast<int>(secret.size()), nullptr), BN_clear_free);
  check(BN_nnmod(number.get(), number.get(), EC_GROUP_get0_order(curve.get()), scratch.get()) == 1);
  const auto point = own(EC_POINT_new(curve.get()), EC_POINT_free);
  check(EC_POINT_mul(curve.get(), point.get(), number.get(), nullptr, nullptr, scratch.get()) == 1);
  std::array<unsigned char, 65> encoded{};
  check(EC_POINT_point2oct(curve.get(), point.get(), POINT_CONVERSION_UNCOMPRESSED, encoded.data(),
                           encoded.size(), scratch.get()) == encoded.size());

  const auto parts = own(OSSL_PARAM_BLD_new(), OSSL_PARAM_BLD_free);
  check(OSSL_PARAM_BLD_push_utf8_string(parts.get(), OSSL_PKEY_PARAM_GROUP_NAME, "P-256", 0) == 1);
  check(OSSL_PARAM_BLD_push_BN(parts.get(), OSSL_PKEY_PARAM_PRIV_KEY, number.get()) == 1);
  check(OSSL_PARAM_BLD_push_octet_string(parts.get(), OSSL_PKEY_PARAM_PUB_KEY, encoded.data(),
                                         encoded.size()) == 1);
  const auto parameters = own(OSSL_PARAM_BLD_to_param(parts.get()), OSSL_PARAM_free);
  const auto maker = own(EVP_PKEY_CTX_new_from_name(nullptr, "EC", nullptr), EVP_PKEY_CTX_free);
  EVP_PKEY* key = nullptr;
  check(EVP_PKEY_fromdata_init(maker.get()) == 1 &&
        EVP_PKEY_fromdata(maker.get(), &key, EVP_PKEY_KEYPAIR, parameters.get()) == 1);
  return own(key, EVP_PKEY_free);
}

/// A key, and its certificate while that is being filled in.
class Application {
 public:
  Application(std::string_view name, Key subject_key) : key_(std::move(subject_key)) {
    check(X509_set_version(certificate(), X509_VERSION_3) == 1 && X509_set_pubkey(certificate(), key()) == 1);
    check(X509_set_serialNumber(certificate(), number_of("4C" + random_digits()).get()) == 1);
    check(ASN1_TIME_set_string_X509(X509_getm_notBefore(certificate()), kValidFrom) == 1);
    check(ASN1_TIME_set_string_X509(X509_getm_notAfter(certificate()), kValidUntil) == 1);
    const ByteView common_name = as_bytes(name.substr(0, ub_common_name));
    check(X509_NAME_add_entry_by_NID(X509_get_subject_name(certificate()), NID_commonName, MBSTRING_UTF8,
                                     common_name.data(), static_cast<int>(common_name.size()), -1, 0) == 1);
  }

  [[nodiscard]] X509* certificate() const { return certificate_.get(); }
  [[nodiscard]] EVP_PKEY* key() const { return key_.get(); }

  CertifiedKey sign(X509* issuer, EVP_PKEY* issuer_key,
                    std::initializer_list<std::pair<int, std::string>> extensions) const {
    check(X509_set_issuer_name(certificate(), X509_get_subject_name(issuer)) == 1);
    X509V3_CTX context{};
    X509V3_set_ctx(&context, issuer, certificate(), nullptr, nullptr, 0);
    for (const auto& [id, value] : extensions) {
      const auto extension =
          own(X509V3_EXT_conf_nid(nullptr, &context, id, value.c_str()), X509_EXTENSION_free);
      check(X509_add_ext(certificate(), extension.get(), -1) == 1);
    }
    check(X509_sign(certificate(), issuer_key, EVP_sha256()) > 0);
    return {pem_text([this](BIO* out) { return PEM_write_bio_X509(out, certificate()); }),
            pem_text([this](BIO* out) {
              return PEM_write_bio_PrivateKey(out, key(), nullptr, nullptr, 0, nullptr, nullptr);
            })};
  }

 private:
  Key key_;
  std::shared_ptr<X509> certificate_ = own(X509_new(), X509_free);
};

CertifiedKey make_authority(const std::string& name, Key key) {
  const Application authority(name, std::move(key));
  return authority.sign(authority.certificate(), authority.key(),
                        {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                         {NID_key_usage, "critical,keyCertSign,cRLSign"},
                         {NID_subject_key_identifier, "hash"}});
}

CertifiedKey authority_by_secret(ByteView secret) {
  return make_authority("Kestrel Feed peers", key_from(secret));
}

CertifiedKey issued_by(const CertifiedKey& authority, const Application& application, const std::string& uses,
                       const std::string& name) {
  const auto issuer =
      own(PEM_read_bio_X509(reader_of(authority.certificate).get(), nullptr, nullptr, nullptr), X509_free);
  const Key key = parse_key(authority.key);
  check(X509_check_private_key(issuer.get(), key.get()) == 1);
  return application.sign(issuer.get(), key.get(),
                          {{NID_basic_constraints, "critical,CA:FALSE"},
                           {NID_key_usage, "critical,digitalSignature"},
                           {NID_ext_key_usage, uses},
                           {NID_authority_key_identifier, "keyid"},
                           {NID_subject_alt_name, name}});
}

}  // namespace

bool is_revoked(const Serials& revoked, const std::string& serial) {
  const std::optional<std::uint64_t> issue = issue_of(serial);
  const auto covers_it = [&](const std::string& entry) { return *issue < bound_of(entry).value_or(0); };
  return revoked.contains(serial) || (issue && std::ranges::any_of(revoked, covers_it));
}

CertifiedKey make_authority(const std::string& name) { return make_authority(name, fresh_key()); }

CertifiedKey draw_servers_authority(const CertifiedKey& authority) {
  return make_authority("Kestrel Feed servers " + random_digits(), parse_key(authority.key));
}

bool has_untracked_certificates(const std::string& authority, const Serials& revoked,
                                bool servers_have_changed) {
  // Releases before 0.6.0 revoked nothing, and etcd cannot be told of a bound.
  return (servers_have_changed && issue_of(serial_of(authority)) == 0U) ||
         std::ranges::any_of(revoked, [](const std::string& entry) { return entry.starts_with(kBefore); });
}

CertifiedKey certify_host(const CertifiedKey& authority, const std::string& host) {
  if (!config::is_plain_host(host)) throw InputError("a host is an IPv4 address or a name, without a port");
  in_addr address{};
  const bool numeric = inet_pton(AF_INET, host.c_str(), &address) == 1;
  return issued_by(authority, Application(host, fresh_key()), "serverAuth,clientAuth",
                   (numeric ? "IP:" : "DNS:") + host);
}

PeerCertificates certify_by_secret(ByteView secret, const std::string& host) {
  const CertifiedKey authority = authority_by_secret(secret);
  return {authority.certificate, certify_host(authority, host)};
}

PeerCertificates certify_archive(const CertifiedKey& authority) {
  const Application application(kArchiveName, fresh_key());
  check(X509_set_serialNumber(application.certificate(), number_of(std::string(kArchiveSerial)).get()) == 1);
  return {authority.certificate, issued_by(authority, application, "clientAuth", "URI:urn:kestrel:archive")};
}

PeerCertificates certify_archive_by_secret(ByteView secret) {
  return certify_archive(authority_by_secret(secret));
}

std::string serial_of(const std::string& certificate) {
  const std::shared_ptr<X509> parsed = parse_certificate(certificate);
  if (!parsed) return "";
  const auto number = own(ASN1_INTEGER_to_BN(X509_get0_serialNumber(parsed.get()), nullptr), BN_free);
  return own(BN_bn2hex(number.get()), [](char* text) { OPENSSL_free(text); }).get();
}

std::string make_revocation_list(const Serials& revoked) {
  const auto list = own(X509_CRL_new(), X509_CRL_free);
  const auto since = own(ASN1_TIME_set(nullptr, 0), ASN1_TIME_free);
  check(X509_CRL_set_version(list.get(), X509_CRL_VERSION_2) == 1 &&
        X509_CRL_set1_lastUpdate(list.get(), since.get()) == 1);
  Serials refused = revoked;
  refused.emplace(kArchiveSerial);
  for (const std::string& serial : refused) {
    if (serial.starts_with(kBefore)) continue;
    const auto entry = own(X509_REVOKED_new(), X509_REVOKED_free);
    check(X509_REVOKED_set_serialNumber(entry.get(), number_of(serial).get()) == 1 &&
          X509_REVOKED_set_revocationDate(entry.get(), since.get()) == 1 &&
          X509_CRL_add0_revoked(list.get(), X509_REVOKED_dup(entry.get())) == 1);
  }
  check(X509_CRL_sign(list.get(), fresh_key().get(), EVP_sha256()) > 0);
  return pem_text([&](BIO* out) { return PEM_write_bio_X509_CRL(out, list.get()); });
}

bool is_for_any_of(const std::string& certificate, std::span<const std::string> hosts) {
  const std::shared_ptr<X509> parsed = parse_certificate(certificate);
  return parsed && std::ranges::any_of(hosts, [&](const std::string& host) {
           return X509_check_ip_asc(parsed.get(), host.c_str(), 0) == 1 ||
                  X509_check_host(parsed.get(), host.data(), host.size(), 0, nullptr) == 1;
         });
}

}  // namespace kestrel::cluster
