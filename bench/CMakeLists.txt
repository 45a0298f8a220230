find_package(benchmark REQUIRED)

# Builds bench/micro/<module>_<topic>.cc as the program <module>_<topic>, linked to halograph_<module>.
file(GLOB sources CONFIGURE_DEPENDS micro/*.cc)
foreach(source ${sources})
  get_filename_component(program ${source} NAME_WE)
  string(REGEX MATCH "^[a-z]+" module ${program})
  add_executable(${program} ${source})
  target_include_directories(${program} PRIVATE ${PROJECT_SOURCE_DIR})
  target_link_libraries(${program} PRIVATE halograph_${module} benchmark::benchmark CLI11::CLI11)
endforeach()
target_link_libraries(model_step PRIVATE halograph_dataset)
