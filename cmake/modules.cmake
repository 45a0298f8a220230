# Most of a file's compile time is that of its headers and their templates. So groups of about this many files of
# one directory are compiled together, and the names in their anonymous namespaces must differ.
set(unity_group_size 10)
# These have light headers, or files with their own flags.
set(ungrouped_modules common kernels program model collective)

# Sets `result` to the files to compile for the given sources, which are below `include_directory`. A hash of its
# name selects a file's group, so that adding a file rarely changes another group.
function(group_sources result include_directory)
  set(compiled_sources)
  set(groups)
  foreach(source ${ARGN})
    # Highway includes a file of the first kind once per instruction set.
    file(STRINGS ${source} ungrouped_lines REGEX "hwy/foreach_target|^// Compiled alone")
    if(ungrouped_lines)
      list(APPEND compiled_sources ${source})
      continue()
    endif()
    file(RELATIVE_PATH path ${include_directory} ${source})
    get_filename_component(directory ${source} DIRECTORY)
    file(GLOB siblings ${directory}/*.cc)
    list(LENGTH siblings sibling_count)
    string(MD5 hash ${path})
    string(SUBSTRING ${hash} 0 6 hash)
    math(EXPR index "0x${hash} % ((${sibling_count} + ${unity_group_size} - 1) / ${unity_group_size})")
    get_filename_component(group ${path} DIRECTORY)
    string(MAKE_C_IDENTIFIER ${group}_${index} group)
    list(APPEND groups ${group})
    # Relative paths let checkouts share the compiler cache.
    string(APPEND text_of_${group} "#include \"${path}\"\n")
  endforeach()
  list(REMOVE_DUPLICATES groups)
  foreach(group ${groups})
    file(CONFIGURE OUTPUT ${CMAKE_CURRENT_BINARY_DIR}/${group}.cc CONTENT "${text_of_${group}}")
    list(APPEND compiled_sources ${CMAKE_CURRENT_BINARY_DIR}/${group}.cc)
  endforeach()
  set(${result} ${compiled_sources} PARENT_SCOPE)
endfunction()

# Gives each of the remaining arguments its own entry in compile_commands.json, with the flags of `target`.
function(add_compile_commands target)
  add_library(${target}_files OBJECT EXCLUDE_FROM_ALL ${ARGN})
  target_link_libraries(${target}_files PRIVATE $<TARGET_PROPERTY:${target},LINK_LIBRARIES>)
  target_include_directories(${target}_files PRIVATE $<TARGET_PROPERTY:${target},INCLUDE_DIRECTORIES>)
  target_compile_definitions(${target}_files PRIVATE $<TARGET_PROPERTY:${target},COMPILE_DEFINITIONS>)
  target_compile_options(${target}_files PRIVATE $<TARGET_PROPERTY:${target},COMPILE_OPTIONS>)
endfunction()

# Builds every source file below the current directory as the library halograph_<name>.
# The remaining arguments are its dependencies.
function(add_halograph_module name)
  file(GLOB_RECURSE sources CONFIGURE_DEPENDS *.cc)
  list(FILTER sources EXCLUDE REGEX "/main\\.cc$")
  set(compiled_sources ${sources})
  if(NOT name IN_LIST ungrouped_modules)
    group_sources(compiled_sources ${PROJECT_SOURCE_DIR}/src ${sources})
  endif()
  add_library(halograph_${name} STATIC ${compiled_sources})
  target_include_directories(halograph_${name} PUBLIC ${PROJECT_SOURCE_DIR}/src)
  target_link_libraries(halograph_${name} PUBLIC ${ARGN})
  list(REMOVE_ITEM sources ${compiled_sources})
  if(sources)
    add_compile_commands(halograph_${name} ${sources})
  endif()
endfunction()
