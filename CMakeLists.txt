cmake_minimum_required(VERSION 3.25)
project(halograph VERSION 0.5.0 LANGUAGES CXX)

option(HALOGRAPH_BUILD_TESTS "Build the tests and microbenchmarks" ON)
set(HALOGRAPH_SANITIZERS "" CACHE STRING "Value of -fsanitize=, such as address,undefined or thread")

set(CMAKE_CXX_STANDARD 20)
set(CMAKE_CXX_STANDARD_REQUIRED ON)
set(CMAKE_CXX_EXTENSIONS OFF)
set(CMAKE_EXPORT_COMPILE_COMMANDS ON)
set(CMAKE_RUNTIME_OUTPUT_DIRECTORY ${CMAKE_BINARY_DIR})
set(CMAKE_CXX_FLAGS_RELEASE "-O2 -g1 -DNDEBUG")

# Implicit fused multiply-add would make results depend on the instruction set.
add_compile_options(-Wall -Wextra -Wno-missing-field-initializers -ffp-contract=off -fno-math-errno)
if(HALOGRAPH_SANITIZERS)
  add_compile_options(-fsanitize=${HALOGRAPH_SANITIZERS} -fno-sanitize-recover=all -fno-omit-frame-pointer)
  # The instrumentation causes false positives of this warning, as in std::regex. The release build keeps it.
  add_compile_options(-Wno-maybe-uninitialized)
  if(HALOGRAPH_SANITIZERS STREQUAL thread)
    # ThreadSanitizer ignores the fences of Boost.Asio, which can add a false report but hide no race.
    add_compile_options(-Wno-tsan)
  endif()
  add_link_options(-fsanitize=${HALOGRAPH_SANITIZERS})
endif()

include(cmake/dependencies.cmake)
include(cmake/modules.cmake)

add_subdirectory(proto)
# Lowest layer first. A module links only to modules that precede it.
foreach(module common kernels program dataset model net collective exchange training checkpoint worker coordinator cli)
  add_subdirectory(src/${module})
endforeach()

include(cmake/packaging.cmake)

if(HALOGRAPH_BUILD_TESTS)
  enable_testing()
  add_subdirectory(tests)
  add_subdirectory(bench)
endif()
