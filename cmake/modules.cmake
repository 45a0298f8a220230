# Builds every source file below the current directory as the library halograph_<name>.
# The remaining arguments are its dependencies.
function(add_halograph_module name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc *.h)
  list(FILTER sources EXCLUDE REGEX "/main\\.cc$")
  add_library(halograph_${name} STATIC ${sources})
  set_target_properties(halograph_${name} PROPERTIES LINKER_LANGUAGE CXX)
  target_include_directories(halograph_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(halograph_${name} PUBLIC ${ARGN})
endfunction()
