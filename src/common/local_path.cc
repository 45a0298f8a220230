#include "common/local_path.h"

#include <regex>

#include "common/error.h"

namespace halograph {

void require_local_path(std::string_view name, const std::string& path) {
  static const std::regex url_prefix("[A-Za-z][-+.A-Za-z0-9]{0,63}:/");
  if (std::regex_search(path, url_prefix, std::regex_constants::match_continuous)) {
    throw_error(ErrorCode::kInvalidArgument, "{} is the URL '{}', expected a path on a mounted file system",
                name, path);
  }
}

}  // namespace halograph
