#include "setup/certificates.h"

#include <arpa/inet.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <memory>
#include <stdexcept>

#include "config/address.h"
#include "record/bytes.h"

namespace kestrel {
namespace {

constexpr int kValidDays = 20 * 365;
constexpr int kSerialBits = 120;

void check(bool succeeded) {
  if (succeeded) return;
  const char* reason = ERR_reason_error_string(ERR_get_error());
  throw std::runtime_error(std::string("cannot make a certificate: ") +
                           (reason == nullptr ? "no reason given" : reason));
}

template <typename Object, typename Free>
std::shared_ptr<Object> own(Object* object, Free free) {
  check(object != nullptr);
  return {object, free};
}

std::shared_ptr<BIO> reader_of(const std::string& text) {
  return own(BIO_new_mem_buf(text.data(), static_cast<int>(text.size())), BIO_free);
}

template <typename Write>
std::string pem_text(Write write) {
  const auto buffer = own(BIO_new(BIO_s_mem()), BIO_free);
  check(write(buffer.get()) == 1);
  std::string text(BIO_ctrl_pending(buffer.get()), '\0');
  check(BIO_read(buffer.get(), text.data(), static_cast<int>(text.size())) > 0);
  return text;
}

/// A fresh key, and its certificate while that is being filled in.
class Application {
 public:
  explicit Application(std::string_view name) {
    check(X509_set_version(certificate(), X509_VERSION_3) == 1 && X509_set_pubkey(certificate(), key()) == 1);
    const auto serial = own(BN_new(), BN_free);
    check(BN_rand(serial.get(), kSerialBits, BN_RAND_TOP_ONE, BN_RAND_BOTTOM_ANY) == 1);
    check(BN_to_ASN1_INTEGER(serial.get(), X509_get_serialNumber(certificate())) != nullptr);
    // A day early, for machines whose clocks are behind.
    check(X509_time_adj_ex(X509_getm_notBefore(certificate()), -1, 0, nullptr) != nullptr);
    check(X509_time_adj_ex(X509_getm_notAfter(certificate()), kValidDays, 0, nullptr) != nullptr);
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
  std::shared_ptr<EVP_PKEY> key_ = own(EVP_PKEY_Q_keygen(nullptr, nullptr, "EC", "P-256"), EVP_PKEY_free);
  std::shared_ptr<X509> certificate_ = own(X509_new(), X509_free);
};

}  // namespace

CertifiedKey make_authority(const std::string& name) {
  const Application authority(name);
  return authority.sign(authority.certificate(), authority.key(),
                        {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                         {NID_key_usage, "critical,keyCertSign,cRLSign"},
                         {NID_subject_key_identifier, "hash"}});
}

CertifiedKey certify_host(const CertifiedKey& authority, const std::string& host) {
  const auto issuer =
      own(PEM_read_bio_X509(reader_of(authority.certificate).get(), nullptr, nullptr, nullptr), X509_free);
  const auto key =
      own(PEM_read_bio_PrivateKey(reader_of(authority.key).get(), nullptr, nullptr, nullptr), EVP_PKEY_free);
  check(X509_check_private_key(issuer.get(), key.get()) == 1);
  if (!is_plain_host(host)) throw InputError("a host is an IPv4 address or a name, without a port");
  in_addr address{};
  const bool numeric = inet_pton(AF_INET, host.c_str(), &address) == 1;
  return Application(host).sign(issuer.get(), key.get(),
                                {{NID_basic_constraints, "critical,CA:FALSE"},
                                 {NID_key_usage, "critical,digitalSignature"},
                                 {NID_ext_key_usage, "serverAuth,clientAuth"},
                                 {NID_authority_key_identifier, "keyid"},
                                 {NID_subject_alt_name, (numeric ? "IP:" : "DNS:") + host}});
}

}  // namespace kestrel
