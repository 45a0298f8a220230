#include "net/credentials.h"

#include <arpa/inet.h>
#include <openssl/err.h>
#include <openssl/pem.h>
#include <openssl/x509v3.h>

#include <algorithm>
#include <cctype>
#include <memory>

#include <fmt/ranges.h>
#include "common/checksum.h"
#include "common/files.h"

namespace halograph {
namespace {

using Key = std::unique_ptr<EVP_PKEY, decltype(&EVP_PKEY_free)>;
using Certificate = std::unique_ptr<X509, decltype(&X509_free)>;
using Extensions = std::vector<std::pair<int, std::string>>;

constexpr mode_t kPrivateMode = 0600;
constexpr mode_t kPublicMode = 0644;
constexpr int kMaxClockErrorDays = 30;
constexpr const char* kCoordinatorKeyUsage = "serverAuth,clientAuth";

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

bool set_validity(X509* certificate, std::optional<std::chrono::days> validity) {
  if (!validity) {
    return ASN1_TIME_set_string_X509(X509_getm_notBefore(certificate), "19700101000000Z") &&
           ASN1_TIME_set_string_X509(X509_getm_notAfter(certificate), "99991231235959Z");
  }
  return X509_time_adj_ex(X509_getm_notBefore(certificate), -kMaxClockErrorDays, 0, nullptr) &&
         X509_time_adj_ex(X509_getm_notAfter(certificate), static_cast<int>(validity->count()), 0, nullptr);
}

// Self-signed if `issuer` is null.
Certificate make_certificate(const std::string& common_name, EVP_PKEY* key, X509* issuer,
                             EVP_PKEY* issuer_key, std::optional<std::chrono::days> validity,
                             const Extensions& extensions) {
  Certificate certificate(X509_new(), X509_free);
  X509* subject = certificate.get();
  if (issuer == nullptr) {
    issuer = subject;
  }
  check_openssl_result(
      X509_set_version(subject, X509_VERSION_3) &&
          ASN1_INTEGER_set_uint64(X509_get_serialNumber(subject), compute_hash(generate_random_bytes(8))) &&
          set_validity(subject, validity) &&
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
std::string encode_pem(const WritePem& write_pem) {
  const std::unique_ptr<BIO, decltype(&BIO_free)> buffer(BIO_new(BIO_s_mem()), BIO_free);
  check_openssl_result(write_pem(buffer.get()) == 1, "PEM encoding");
  char* text = nullptr;
  const size_t text_size = BIO_get_mem_data(buffer.get(), &text);
  return {text, text_size};
}

std::string encode_certificate(X509* certificate) {
  return encode_pem([&](BIO* output) { return PEM_write_bio_X509(output, certificate); });
}

// The caller owns the result.
template <typename ReadPem>
auto* read_pem_file(const std::filesystem::path& path, std::string_view kind, const ReadPem& read_pem) {
  const Bytes text = read_file(path);
  const std::unique_ptr<BIO, decltype(&BIO_free)> input(
      BIO_new_mem_buf(text.data(), static_cast<int>(text.size())), BIO_free);
  auto* object = read_pem(input.get(), nullptr, nullptr, nullptr);
  if (object == nullptr) {
    throw_error(ErrorCode::kInvalidArgument, "{} holds no {} in PEM format", path.native(), kind);
  }
  return object;
}

Certificate read_certificate(const std::filesystem::path& path) {
  return {read_pem_file(path, "certificate", PEM_read_bio_X509), X509_free};
}

Key read_key(const std::filesystem::path& path) {
  return {read_pem_file(path, "key", PEM_read_bio_PrivateKey), EVP_PKEY_free};
}

void write_certificate(X509* certificate, const std::filesystem::path& path) {
  std::filesystem::create_directories(path.parent_path());
  write_file_atomically(path, encode_certificate(certificate), kPublicMode);
}

void write_identity(X509* certificate, const std::filesystem::path& certificate_path, EVP_PKEY* key,
                    const std::filesystem::path& key_path) {
  write_certificate(certificate, certificate_path);
  const std::string key_text = encode_pem([&](BIO* output) {
    return PEM_write_bio_PrivateKey(output, key, nullptr, nullptr, 0, nullptr, nullptr);
  });
  write_file_atomically(key_path, key_text, kPrivateMode);
}

Certificate make_authority(const std::string& name, EVP_PKEY* key, std::optional<std::chrono::days> validity,
                           Extensions extensions = {}) {
  extensions.insert(extensions.end(), {{NID_basic_constraints, "critical,CA:TRUE,pathlen:0"},
                                       {NID_key_usage, "critical,keyCertSign"},
                                       {NID_ext_key_usage, kCoordinatorKeyUsage},
                                       {NID_subject_key_identifier, "hash"}});
  return make_certificate(name, key, nullptr, key, validity, extensions);
}

Certificate make_peer_authority(EVP_PKEY* node_key) {
  return make_authority("Halograph etcd peers", node_key, std::nullopt);
}

Extensions make_node_extensions(const char* usage, const std::string& alternative_names) {
  return {{NID_basic_constraints, "critical,CA:FALSE"},
          {NID_key_usage, "critical,digitalSignature"},
          {NID_ext_key_usage, usage},
          {NID_authority_key_identifier, "keyid"},
          {NID_subject_alt_name, alternative_names}};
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
  // etcd cannot parse a name constraint with an empty label.
  if (fmt::format(".{}.", host).find("..") != std::string::npos) {
    throw_error(ErrorCode::kInvalidArgument,
                "host is '{}', expected a DNS name without a leading, trailing or repeated dot", host);
  }
  return "DNS:" + host;
}

std::string format_name_constraints(const std::vector<std::string>& alternative_names) {
  std::string constraints = "critical";
  for (const std::string& name : alternative_names) {
    const bool is_ipv6 = std::ranges::count(name, ':') > 1;
    const char* mask = is_ipv6 ? "/ffff:ffff:ffff:ffff:ffff:ffff:ffff:ffff" : "/255.255.255.255";
    constraints += fmt::format(",permitted;{}{}", name, name.starts_with("IP:") ? mask : "");
  }
  return constraints;
}

}  // namespace

CredentialPaths get_credential_paths(const std::filesystem::path& directory) {
  return {.authority_certificate = directory / "ca.pem",
          .authority_key = directory / "ca-key.pem",
          .node_certificate = directory / "node.pem",
          .node_key = directory / "node-key.pem",
          .secret = directory / "secret"};
}

void create_credentials(const std::filesystem::path& directory, const CredentialOptions& options) {
  if (std::filesystem::exists(get_credential_paths(directory).secret)) {
    throw_error(ErrorCode::kConflict, "{} already holds credentials; choose a new directory",
                directory.native());
  }
  replace_certificates(directory, options);
  // Written last, so that its presence marks a complete set.
  replace_secret(directory);
}

void replace_certificates(const std::filesystem::path& directory, const CredentialOptions& options) {
  std::vector<std::string> names = {kCoordinatorCertificateName, kWorkerCertificateName, "localhost",
                                    "127.0.0.1", "::1"};
  names.insert(names.end(), options.host_names.begin(), options.host_names.end());
  std::ranges::transform(names, names.begin(), format_alternative_name);

  const Key authority_key = generate_key();
  const Certificate authority =
      make_authority("Halograph cluster " + encode_hex(generate_random_bytes(8)), authority_key.get(),
                     options.validity, {{NID_name_constraints, format_name_constraints(names)}});
  const auto write_node_identity = [&](const CredentialPaths& paths, const char* name, const char* usage,
                                       const std::string& alternative_names) {
    const Key key = generate_key();
    const Certificate certificate =
        make_certificate(name, key.get(), authority.get(), authority_key.get(), options.validity,
                         make_node_extensions(usage, alternative_names));
    write_identity(certificate.get(), paths.node_certificate, key.get(), paths.node_key);
  };

  const CredentialPaths paths = get_credential_paths(directory);
  write_identity(authority.get(), paths.authority_certificate, authority_key.get(), paths.authority_key);
  write_node_identity(paths, kCoordinatorCertificateName, kCoordinatorKeyUsage,
                      fmt::format("{}", fmt::join(names, ",")));
  if (!options.worker_directory.empty()) {
    const CredentialPaths worker_paths = get_credential_paths(options.worker_directory);
    write_certificate(authority.get(), worker_paths.authority_certificate);
    write_node_identity(worker_paths, kWorkerCertificateName, "serverAuth",
                        format_alternative_name(kWorkerCertificateName));
  }
}

void replace_secret(const std::filesystem::path& directory) {
  write_file_atomically(get_credential_paths(directory).secret, encode_hex(generate_random_bytes(32)),
                        kPrivateMode);
}

void validate_host(const std::string& host) { format_alternative_name(host); }

std::string make_peer_authorities(const std::filesystem::path& directory) {
  const CredentialPaths paths = get_credential_paths(directory);
  return encode_certificate(make_peer_authority(read_key(paths.node_key).get()).get()) +
         read_file(paths.authority_certificate);
}

std::string make_peer_certificate(const std::filesystem::path& directory, const std::string& host) {
  const CredentialPaths paths = get_credential_paths(directory);
  const Certificate certificate = read_certificate(paths.node_certificate);
  if (X509_check_ip_asc(certificate.get(), host.c_str(), 0) == 1 ||
      X509_check_host(certificate.get(), host.data(), host.size(), 0, nullptr) == 1) {
    return read_file(paths.node_certificate);
  }
  const Key key = read_key(paths.node_key);
  const std::string names =
      format_alternative_name(kCoordinatorCertificateName) + "," + format_alternative_name(host);
  return encode_certificate(make_certificate(kCoordinatorCertificateName, key.get(),
                                             make_peer_authority(key.get()).get(), key.get(), std::nullopt,
                                             make_node_extensions(kCoordinatorKeyUsage, names))
                                .get());
}

std::chrono::seconds read_remaining_validity(const std::filesystem::path& path) {
  const Certificate certificate = read_certificate(path);
  int day_count = 0;
  int second_count = 0;
  check_openssl_result(
      ASN1_TIME_diff(&day_count, &second_count, nullptr, X509_get0_notAfter(certificate.get())) == 1,
      "ASN1_TIME_diff");
  return std::chrono::days(day_count) + std::chrono::seconds(second_count);
}

}  // namespace halograph
