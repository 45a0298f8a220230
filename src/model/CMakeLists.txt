add_halograph_module(model halograph_kernels)
# GCC vectorizes the update loop only at -O3. Its results do not change.
set_source_files_properties(adam.cc PROPERTIES COMPILE_OPTIONS -O3)
