// Announces the expiry of a cluster's certificates before it stops the cluster.
#pragma once

#include <filesystem>

namespace halograph {

// Prints a warning during the last weeks of the certificate in `path`, and after them.
void check_certificate_validity(const std::filesystem::path& path);

}  // namespace halograph
