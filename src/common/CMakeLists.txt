add_halograph_module(common fmt::fmt spdlog::spdlog nlohmann_json::nlohmann_json OpenSSL::Crypto CURL::libcurl PkgConfig::xxhash TBB::tbb Threads::Threads)

include(CheckLibraryExists)
check_library_exists("${xxhash_LINK_LIBRARIES}" XXH3_128bits_update_dispatch "" HALOGRAPH_HAS_XXHASH_DISPATCH)
if(HALOGRAPH_HAS_XXHASH_DISPATCH)
  set_source_files_properties(checksum.cc PROPERTIES COMPILE_DEFINITIONS HALOGRAPH_HAS_XXHASH_DISPATCH)
endif()

set(build_info_source ${CMAKE_CURRENT_BINARY_DIR}/build_info.cc)
add_custom_target(halograph_build_info BYPRODUCTS ${build_info_source}
  COMMAND ${CMAKE_COMMAND} -DSOURCE_DIRECTORY=${PROJECT_SOURCE_DIR} -DVERSION=${PROJECT_VERSION}
          -DOUTPUT=${build_info_source} -P ${PROJECT_SOURCE_DIR}/cmake/build_info.cmake)
target_sources(halograph_common PRIVATE ${build_info_source})
