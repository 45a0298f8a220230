// How one coordinator reaches the HTTP port of another.
#pragma once

#include "common/coordinator_registry.h"
#include "common/http_client.h"

namespace halograph {

HttpClientOptions make_coordinator_client_options(const ClusterConfig& cluster);

// `target` is a path with an optional query.
std::string format_coordinator_url(const CoordinatorConfig& coordinator, std::string_view target);

UrlReplacements list_replaced_urls(const CoordinatorTable& table);

}  // namespace halograph
