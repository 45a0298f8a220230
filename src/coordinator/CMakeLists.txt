add_halograph_module(coordinator halograph_checkpoint halograph_dataset halograph_training)

file(GLOB dashboard_files CONFIGURE_DEPENDS
  ${PROJECT_SOURCE_DIR}/web/*.html ${PROJECT_SOURCE_DIR}/web/*.css
  ${PROJECT_SOURCE_DIR}/web/*.js ${PROJECT_SOURCE_DIR}/web/*.svg)
set(embed_script ${PROJECT_SOURCE_DIR}/cmake/embed_dashboard.cmake)
set(dashboard_source ${CMAKE_CURRENT_BINARY_DIR}/dashboard_files.cc)
add_custom_command(OUTPUT ${dashboard_source}
  COMMAND ${CMAKE_COMMAND} "-DFILES=${dashboard_files}" -DOUTPUT=${dashboard_source} -P ${embed_script}
  DEPENDS ${dashboard_files} ${embed_script}
  COMMENT "Embedding the dashboard"
  VERBATIM)
target_sources(halograph_coordinator PRIVATE ${dashboard_source})
