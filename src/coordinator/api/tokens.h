// Users' bearer tokens.
#pragma once

#include <string>
#include <string_view>

#include "coordinator/interfaces/coordinator_environment.h"

namespace halograph {

// The user of the token that `cluster init` writes.
constexpr std::string_view kAdministratorName = "admin";

bool is_administrator_token(const CoordinatorOptions& options, std::string_view token);

// A random value followed by its signature. The store keeps only the token's SHA-256.
std::string generate_user_token(const CoordinatorOptions& options);

// Whether this cluster issued `token`, although it may have been revoked since. It needs no leader, so every
// coordinator can refuse an unknown client before it reads a large body.
bool is_issued_token(const CoordinatorOptions& options, std::string_view token);

}  // namespace halograph
