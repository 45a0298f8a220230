#include "coordinator/http/coordinator_client.h"

#include <algorithm>

#include "common/coordinator_registry.h"
#include "net/address.h"
#include "net/credentials.h"

namespace halograph {

HttpClientOptions make_coordinator_client_options(const ClusterConfig& cluster) {
  return {.ca_file = get_credential_paths(cluster.credentials_directory).authority_certificate,
          .server_name = kCoordinatorCertificateName,
          .connect_timeout = std::chrono::seconds(2)};
}

std::string format_coordinator_url(const CoordinatorConfig& coordinator, std::string_view target) {
  return fmt::format("{}://{}{}", is_loopback_host(coordinator.host) ? "http" : "https",
                     format_address({coordinator.host, coordinator.http_port}), target);
}

UrlReplacements list_replaced_urls(const CoordinatorTable& table) {
  UrlReplacements replacements;
  for (const CoordinatorConfig& replaced : table.replaced_coordinators) {
    const auto successor = std::ranges::find(table.coordinators, replaced.name, &CoordinatorConfig::name);
    if (successor != table.coordinators.end()) {
      replacements[format_coordinator_url(replaced, "")] = format_coordinator_url(*successor, "");
    }
  }
  for (const CoordinatorConfig& coordinator : table.coordinators) {
    replacements.erase(format_coordinator_url(coordinator, ""));
  }
  return replacements;
}

}  // namespace halograph
