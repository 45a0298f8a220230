add_halograph_module(model halograph_program)
# GCC vectorizes the loops of these files only at -O3. Their results do not change.
set_source_files_properties(adam.cc linear_algebra.cc whitened_optimizer.cc PROPERTIES COMPILE_OPTIONS -O3)
set_source_files_properties(outlier_strips.cc subgraph_exchange.cc subgraph_linear.cc
  PROPERTIES COMPILE_OPTIONS -fopenmp-simd)
