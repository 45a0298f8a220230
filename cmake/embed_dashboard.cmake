# Writes OUTPUT, a source file that defines get_dashboard_files() with the contents of FILES.
foreach(path IN LISTS FILES)
  get_filename_component(name ${path} NAME)
  file(READ ${path} contents HEX)
  string(REGEX REPLACE "(..)" "\\\\x\\1" contents "${contents}")
  string(APPEND entries "      {\"${name}\", \"${contents}\"sv},\n")
endforeach()
file(CONFIGURE OUTPUT ${OUTPUT} CONTENT [[
#include "coordinator/http/dashboard_files.h"
using namespace std::string_view_literals;
const halograph::DashboardFiles& halograph::get_dashboard_files() {
  static const DashboardFiles files = {
@entries@  };
  return files;
}
]] @ONLY)
file(TOUCH ${OUTPUT})
