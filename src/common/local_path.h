// Keeps a URL from being taken for a relative path.
#pragma once

#include <string>
#include <string_view>

namespace halograph {

// Throws kInvalidArgument, naming the flag or setting `name`, if `path` starts with "SCHEME:/". One slash
// suffices, because path libraries collapse two.
void require_local_path(std::string_view name, const std::string& path);

}  // namespace halograph
