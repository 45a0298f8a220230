// The secrets with which the processes of a cluster recognize each other.
#pragma once

#include <chrono>
#include <filesystem>
#include <optional>
#include <string>
#include <vector>

namespace halograph {

// Subject alternative names. A TLS client verifies one of them, whatever address it connected to, so one
// certificate serves every host. A coordinator's certificate has both. A worker's has only the second, so it
// cannot pose as the API, and is no client certificate, so it cannot use etcd.
constexpr const char* kCoordinatorCertificateName = "halograph";
constexpr const char* kWorkerCertificateName = "worker.halograph";

// PEM files, and a shared secret for loopback connections, which do not use TLS.
struct CredentialPaths {
  std::filesystem::path authority_certificate;  // ca.pem; the only file that clients need
  std::filesystem::path authority_key;          // ca-key.pem; never read by a node
  std::filesystem::path node_certificate;       // node.pem
  std::filesystem::path node_key;               // node-key.pem
  std::filesystem::path secret;                 // secret
};

CredentialPaths get_credential_paths(const std::filesystem::path& directory);

struct CredentialOptions {
  // The coordinators' names or IP addresses, for etcd, browsers and curl. The authority is constrained to
  // these, the two names above and the loopback host.
  std::vector<std::string> host_names;
  // Without it, the certificates never expire.
  std::optional<std::chrono::days> validity;
  // If not empty, this directory gets ca.pem and a worker's certificate and key.
  std::filesystem::path worker_directory;
};

// Creates `directory` with a coordinator's credentials. Throws kConflict if it has some.
void create_credentials(const std::filesystem::path& directory, const CredentialOptions& options = {});

// Each replaces one part of the result of create_credentials.
void replace_certificates(const std::filesystem::path& directory, const CredentialOptions& options);
void replace_secret(const std::filesystem::path& directory);

// Throws kInvalidArgument unless a certificate can name `host`.
void validate_host(const std::string& host);

// etcd verifies the host of a peer, and the authority cannot vouch for one that came later. So between etcd
// members, the key that all coordinators share is a second authority. These return PEM text: both
// authorities, and a certificate of that key for `host`, which is node.pem if that names it.
std::string make_peer_authorities(const std::filesystem::path& directory);
std::string make_peer_certificate(const std::filesystem::path& directory, const std::string& host);

// Until the first certificate in the PEM file expires; negative once it has. Throws kInvalidArgument.
std::chrono::seconds read_remaining_validity(const std::filesystem::path& path);

}  // namespace halograph
