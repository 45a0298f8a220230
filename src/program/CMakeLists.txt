add_halograph_module(program halograph_kernels)
set_source_files_properties(element_functions.cc PROPERTIES
  COMPILE_DEFINITIONS $<TARGET_PROPERTY:halograph_kernels,COMPILE_DEFINITIONS>
  COMPILE_OPTIONS $<TARGET_PROPERTY:halograph_kernels,COMPILE_OPTIONS>)
