#include "coordinator/http/coordinator_client.h"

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

}  // namespace halograph
