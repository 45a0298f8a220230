#include "net/credentials.h"

#include <arpa/inet.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <cctype>
#include <memory>

#include "common/checksum.h"
#include "common/files.h"

namespace halograph {
namespace {

using Key = std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)>;
using Certificate = std::unique_ptr<X509, decltype(&X509_free)>;
using Extensions = std::vector<std::pair<int, std::string>>;

constexpr mode_t kPrivateMode = 0600;
constexpr mode_t kPublicMode = 0644;

void check_openssl_result(bool succeeded, std::string_view operation) {
  if (!succeeded) {
    throw_error(ErrorCode::kIo, "{} failed: {}", operation, ERR_error_string(ERR_get_error(), nullptr));
  }
}

Key generate_key() {
  Key key(EVP_EC_gen("P-256"), EVP_PKEY_free);
  check_openssl_result(key != nullptr, "EVP_EC_gen");
  return key;
}

// Self-signed if `issuer` is null. The validity is unlimited, so that a wrong clock cannot stop a cluster.
Certificate make_certificate(const std::string& common_name, EVP_PKEY* key, X509* issuer,
                             EVP_PKEY* issuer_key, const Extensions& extensions) {
  Certificate certificate(X509_new(), X509_free);
  X509* subject = certificate.get();
  if (issuer == nullptr) {
    issuer = subject;
  }
  check_openssl_result(
      X509_set_version(subject, X509_VERSION_3) &&
          ASN1_INTEGER_set_uint64(X509_get_serialNumber(subject), compute_hash(generate_random_bytes(8))) &&
          ASN1_TIME_set_string_X509(X509_getm_notBefore(subject), "19700101000000Z") &&
          ASN1_TIME_set_string_X509(X509_getm_notAfter(subject), "99991231235959Z") &&
          X509_NAME_add_entry_by_NID(X509_get_subject_name(subject), NID_commonName, MBSTRING_UTF8,
                                     reinterpret_cast<const unsigned char*>(common_name.c_str()), -1, -1,
                                     0) &&
          X509_set_issuer_name(subject, X509_get_subject_name(issuer)) && X509_set_pubkey(subject, key),
      "filling a certificate");
  X509V3_CTX context;
  X509V3_set_ctx(&context, issuer, subject, nullptr, nullptr, 0);
  for (const auto& [identifier, value] : extensions) {
    const std::unique_ptr<X509_EXTENSION, decltype(&X509_EXTENSION_free)> extension(
        X509V3_EXT_conf_nid(nullptr, &context, identifier, value.c_str()), X509_EXTENSION_free);
    check_openssl_result(extension && X509_add_ext(subject, extension.get(), -1),
                         "adding extension " + value);
  }
  check_openssl_result(X509_sign(subject, issuer_key, EVP_sha256()) > 0, "X509_sign");
  return certificate;
}

template <typename WritePem>
void write_pem_file(const std::filesystem::path& path, mode_t mode, const WritePem& write_pem) {
  const std::unique_ptr<BIO, decltype(&BIO_free)> buffer(BIO_new(BIO_s_mem()), BIO_free);
  check_openssl_result(write_pem(buffer.get()) == 1, "PEM encoding");
  char* text = nullptr;
  const size_t text_size = BIO_get_mem_data(buffer.get(), &text);
  write_file_atomically(path, {text, text_size}, mode);
}

void write_identity(X509* certificate, const std::filesystem::path& certificate_path, EVP_PKEY* key,
                    const std::filesystem::path& key_path) {
  write_pem_file(certificate_path, kPublicMode,
                 [&](BIO* output) { return PEM_write_bio_X509(output, certificate); });
  write_pem_file(key_path, kPrivateMode, [&](BIO* output) {
    return PEM_write_bio_PrivateKey(output, key, nullptr, nullptr, 0, nullptr, nullptr);
  });
}

std::string format_alternative_name(const std::string& host) {
  in6_addr address{};
  if (inet_pton(AF_INET, host.c_str(), &address) == 1 || inet_pton(AF_INET6, host.c_str(), &address) == 1) {
    return "IP:" + host;
  }
  const auto is_name_character = [](unsigned char character) {
    return std::isalnum(character) || character == '.' || character == '-' || character == '_';
  };
  if (host.empty() || !std::ranges::all_of(host, is_name_character)) {
    throw_error(ErrorCode::kInvalidArgument, "host is '{}', expected a DNS name or an IP address", host);
  }
  return "DNS:" + host;
}

}  // namespace

CredentialPaths get_credential_paths(const std::filesystem::path& directory) {
  return {.authority_certificate = directory / "ca.pem",
          .authority_key = directory / "ca-key.pem",
          .node_certificate = directory / "node.pem",
          .node_key = directory / "node-key.pem",
          .secret = directory / "secret"};
}

void create_credentials(const std::filesystem::path& directory, const std::vector<std::string>& host_names) {
  const CredentialPaths paths = get_credential_paths(directory);
  if (std::filesystem::exists(paths.secret)) {
    throw_error(ErrorCode::kConflict, "{} already holds credentials; choose a new directory",
                directory.native());
  }
  std::string alternative_names =
      fmt::format("DNS:{},DNS:localhost,IP:127.0.0.1,IP:::1", kNodeCertificateName);
  for (const std::string& host : host_names) {
    alternative_names += "," + format_alternative_name(host);
  }

  const Key authority_key = generate_key();
  const Certificate authority = make_certificate("Halograph cluster " + encode_hex(generate_random_bytes(8)),
                                                 authority_key.get(), nullptr, authority_key.get(),
                                                 {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                                                  {NID_key_usage, "critical,keyCertSign"},
                                                  {NID_subject_key_identifier, "hash"}});
  const Key node_key = generate_key();
  const Certificate node =
      make_certificate(kNodeCertificateName, node_key.get(), authority.get(), authority_key.get(),
                       {{NID_basic_constraints, "critical,CA:FALSE"},
                        {NID_key_usage, "critical,digitalSignature"},
                        {NID_ext_key_usage, "serverAuth,clientAuth"},
                        {NID_authority_key_identifier, "keyid"},
                        {NID_subject_alt_name, alternative_names}});

  std::filesystem::create_directories(directory);
  write_identity(authority.get(), paths.authority_certificate, authority_key.get(), paths.authority_key);
  write_identity(node.get(), paths.node_certificate, node_key.get(), paths.node_key);
  // Written last, so that its presence marks a complete set.
  write_file_atomically(paths.secret, encode_hex(generate_random_bytes(32)), kPrivateMode);
}

}  // namespace halograph
