#include "cli/certificate_validity.h"

#include "cli/notice.h"
#include "net/credentials.h"

namespace halograph {

void check_certificate_validity(const std::filesystem::path& path) {
  constexpr std::chrono::days kWarningPeriod{60};
  const auto validity = std::chrono::ceil<std::chrono::days>(read_remaining_validity(path));
  if (validity <= kWarningPeriod) {
    print_notice(
        "warning: the certificate {} {}; the administrator replaces it with `halograph cluster rotate "
        "--certificates`",
        path.native(),
        validity.count() > 0 ? fmt::format("expires within {} days", validity.count()) : "has expired");
  }
}

}  // namespace halograph
