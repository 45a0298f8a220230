// The files of web/, which cmake/embed_dashboard.cmake compiles into the binary.
#pragma once

#include <map>
#include <string_view>

namespace halograph {

// Contents by file name.
using DashboardFiles = std::map<std::string_view, std::string_view>;

const DashboardFiles& get_dashboard_files();

}  // namespace halograph
