find_package(GTest REQUIRED)
find_package(rapidcheck REQUIRED)
include(GoogleTest)

# Builds tests/<name>/*.cc as the GoogleTest program <name>_tests.
# The remaining arguments are the libraries under test.
function(add_halograph_tests name)
  file(GLOB sources CONFIGURE_DEPENDS ${name}/*.cc)
  if(NOT sources)
    return()
  endif()
  group_sources(compiled_sources ${PROJECT_SOURCE_DIR} ${sources})
  add_executable(${name}_tests ${compiled_sources})
  target_include_directories(${name}_tests PRIVATE ${PROJECT_SOURCE_DIR})
  target_compile_definitions(${name}_tests PRIVATE HALOGRAPH_SOURCE_DIRECTORY="${PROJECT_SOURCE_DIR}")
  target_link_libraries(${name}_tests PRIVATE ${ARGN} GTest::gmock_main rapidcheck)
  list(REMOVE_ITEM sources ${compiled_sources})
  add_compile_commands(${name}_tests ${sources})
  gtest_discover_tests(${name}_tests DISCOVERY_MODE PRE_TEST DISCOVERY_TIMEOUT 60
                       PROPERTIES TIMEOUT 1800 LABELS ${name})
endfunction()

foreach(module common kernels program dataset model net collective exchange training checkpoint worker coordinator cli)
  add_halograph_tests(${module} halograph_${module})
endforeach()
add_halograph_tests(simulation halograph_worker halograph_coordinator)
# The simulation's scheduler preempts threads at their mutex operations.
target_link_options(simulation_tests PRIVATE
  LINKER:--wrap=pthread_mutex_lock,--wrap=pthread_mutex_trylock,--wrap=pthread_mutex_unlock)
