add_halograph_module(common fmt::fmt spdlog::spdlog nlohmann_json::nlohmann_json OpenSSL::Crypto CURL::libcurl PkgConfig::xxhash TBB::tbb Threads::Threads)

set(build_info_source ${CMAKE_CURRENT_BINARY_DIR}/build_info.cc)
add_custom_target(halograph_build_info BYPRODUCTS ${build_info_source}
  COMMAND ${CMAKE_COMMAND} -DSOURCE_DIRECTORY=${PROJECT_SOURCE_DIR} -DVERSION=${PROJECT_VERSION}
          -DOUTPUT=${build_info_source} -P ${PROJECT_SOURCE_DIR}/cmake/build_info.cmake)
target_sources(halograph_common PRIVATE ${build_info_source})
