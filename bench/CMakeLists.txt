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
target_link_libraries(model_step PRIVATE halograph_exchange)
target_compile_definitions(training_accuracy PRIVATE HALOGRAPH_SOURCE_DIRECTORY="${PROJECT_SOURCE_DIR}")

add_executable(shard_server lab_job/generated_shards.cc lab_job/shard_server.cc)
target_include_directories(shard_server PRIVATE ${PROJECT_SOURCE_DIR})
target_link_libraries(shard_server PRIVATE halograph_dataset halograph_net CLI11::CLI11)
set_source_files_properties(lab_job/generated_shards.cc PROPERTIES COMPILE_OPTIONS -O3)
