// The secrets with which the processes of a cluster recognize each other.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace halograph {

// A subject alternative name of every node certificate. A TLS client verifies this name, whatever
// address it connected to, so one certificate serves every host.
constexpr const char* kNodeCertificateName = "halograph";

// PEM files, and a shared secret for loopback connections, which do not use TLS.
struct CredentialPaths {
  std::filesystem::path authority_certificate;  // ca.pem; the only file that clients need
  std::filesystem::path authority_key;          // ca-key.pem; never read by a node
  std::filesystem::path node_certificate;       // node.pem; valid for servers and clients
  std::filesystem::path node_key;               // node-key.pem
  std::filesystem::path secret;                 // secret
};

CredentialPaths get_credential_paths(const std::filesystem::path& directory);

// Creates `directory` and a new set of credentials in it. Throws kConflict if one exists.
// `host_names` are extra names or IP addresses in the node certificate, for etcd, browsers and curl.
void create_credentials(const std::filesystem::path& directory,
                        const std::vector<std::string>& host_names = {});

}  // namespace halograph
