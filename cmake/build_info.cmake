# Run at every build. Rewrites OUTPUT only when the commit has changed.
execute_process(COMMAND git -C ${SOURCE_DIRECTORY} rev-parse HEAD
  OUTPUT_VARIABLE commit OUTPUT_STRIP_TRAILING_WHITESPACE ERROR_QUIET)
if(NOT commit MATCHES "^[0-9a-f]+$")
  set(commit unknown)
endif()
file(CONFIGURE OUTPUT ${OUTPUT} CONTENT [[
#include "common/build_info.h"
std::string_view halograph::get_version() { return "@VERSION@"; }
std::string_view halograph::get_build_commit() { return "@commit@"; }
]] @ONLY)
