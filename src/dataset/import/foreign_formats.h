// Recognizes the files that users mistake for text tables.
#pragma once

#include <filesystem>
#include <string_view>

namespace halograph {

// Throws kInvalidArgument, naming the format and the remedy, if `first_bytes` have the signature of one.
void check_no_foreign_format(const std::filesystem::path& path, std::string_view first_bytes);

}  // namespace halograph
