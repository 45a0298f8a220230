// The process's lookups of host names. A slow or failing name server delays only a name's first use.
// See journal/bugs/network.md.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "common/runtime.h"

namespace halograph {

constexpr Duration kLookupPollInterval = std::chrono::milliseconds(2);

// Returns the numeric addresses of `host`, which are empty if it does not resolve, or nullopt if the caller
// must call again after kLookupPollInterval. Thread-safe; it never blocks.
//
// A name has one lookup at a time, on a thread of its own, which continues when its callers give up. If a
// lookup fails or is slow, the result is that of the name's last successful one.
std::optional<std::vector<std::string>> poll_host_addresses(const std::string& host);

// The same, but blocks during the first lookup of a name.
std::vector<std::string> wait_for_host_addresses(const std::string& host);

// Whether `host` is an IPv4 or IPv6 address, without brackets.
bool is_numeric_host(const std::string& host);

}  // namespace halograph
